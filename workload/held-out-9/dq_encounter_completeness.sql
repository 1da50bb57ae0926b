-- How complete and how current is each hospital's encounter feed?
-- weight: 1
select hospital_id, count(*) as n_rows, min(admit_date) as earliest, max(admit_date) as latest,
       count(*) - count(charge) as missing_charge, count(*) - count(provider_id) as missing_provider,
       count(*) filter (where enc_type = 'IP' and length_of_stay is null) as missing_los
from encounters group by hospital_id order by hospital_id;

-- How many providers at each hospital saw somebody for schizophrenia since 2023?
-- weight: 10
select hospital_id, count(distinct provider_id) as n_prov, count(distinct patient_id) as n_pat
from encounters where dx_group = 181 and admit_date >= '2023-01-01' and provider_id is not null group by hospital_id order by hospital_id;

-- How many stroke admissions lasted a week or more?
-- weight: 10
select count(*) as stays, count(distinct patient_id) as pts, count(distinct hospital_id) as sites
from encounters where upper(dx_code) like 'Y30%' and enc_type = 'IP' and length_of_stay >= 7;

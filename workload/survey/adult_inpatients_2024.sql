-- How many adults were admitted in 2024?
-- weight: 17
select count(distinct enc.patient_id) as n
from encounters as enc inner join patients as dem on enc.patient_id = dem.patient_id and enc.hospital_id = dem.hospital_id
where enc.enc_type in ('IP') and enc.admit_date between '2024-01-01' and '2024-12-31' and (2024 - dem.birth_year) >= 18;

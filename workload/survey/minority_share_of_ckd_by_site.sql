-- How many kidney patients does each hospital have, and how many are not white?
-- weight: 11
select p.hospital_id, count(distinct p.patient_id) as total,
       count(distinct case when p.race <> 'white' then p.patient_id else null end) as minority,
       count(distinct case when p.race is null then p.patient_id else null end) as race_missing
from patients p inner join encounters e on p.patient_id = e.patient_id and p.hospital_id = e.hospital_id
where substr(e.dx_code, 1, 3) in ('T38', 'T42') group by p.hospital_id order by p.hospital_id;

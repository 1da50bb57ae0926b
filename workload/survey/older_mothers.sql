-- How many deliveries were to women of 35 or more, and how many to younger ones?
-- weight: 11
select sum(case when age >= 35 then 1 else 0 end) as older, sum(case when age < 35 then 1 else 0 end) as younger
from (select distinct e.patient_id, e.admit_date, extract(year from e.admit_date) - p.birth_year as age from encounters e join patients p on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
      where e.dx_group = 289 and p.sex = 'F') t where age between 12 and 55;

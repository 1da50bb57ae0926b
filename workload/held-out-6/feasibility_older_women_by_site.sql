-- How many living women aged 55 to 80 with osteoporosis (group 14) could each site approach?
-- weight: 4
select p.hospital_id, count(distinct p.patient_id) as candidates
from patients p
join encounters e on e.patient_id = p.patient_id and e.hospital_id = p.hospital_id
where p.sex = 'F'
  and 2026 - p.birth_year between 55 and 80
  and p.death_date is null
  and e.dx_group = 14
  and e.admit_date >= date '2022-01-01'
group by p.hospital_id
order by p.hospital_id;

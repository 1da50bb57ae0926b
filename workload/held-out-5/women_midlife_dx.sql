-- weight: 5
-- How many women aged 40 to 64 were seen for group 309 in 2025?
select count(distinct p.patient_id) as n
from patients p
join encounters e on e.patient_id = p.patient_id
where p.sex = 'F' and 2025 - p.birth_year between 40 and 64
  and e.dx_group = 309 and e.admit_date >= '2025-01-01' and e.admit_date < '2026-01-01';

-- How many adult women have had a breast cancer diagnosis code since 2024?
-- weight: 4
select count(distinct e.patient_id) as n
from encounters e
inner join patients p on p.patient_id = e.patient_id
where e.dx_code like 'O40%'
  and e.admit_date >= '2024-01-01'
  and p.sex = 'F'
  and p.birth_year <= 2006;

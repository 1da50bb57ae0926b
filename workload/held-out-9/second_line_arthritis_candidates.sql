-- How many arthritis patients started a second-line drug within two years after their first fill of the first-line drug?
-- weight: 2
with first_line as (
  select patient_id, min(start_date) as start_date from medications where drug_id = 28 group by patient_id
)
select count(distinct f.patient_id) as n
from first_line f
join medications s on s.patient_id = f.patient_id
where s.drug_id in (5, 6, 29, 35)
  and s.start_date > f.start_date and s.start_date <= f.start_date + interval '2 years'
  and f.patient_id in (select patient_id from encounters where dx_group = 4);

-- How many people with dementia lived at least two years after the first code, or are still alive?
-- weight: 10
select count(*) as n from (select e.patient_id from encounters e left join patients p on e.patient_id = p.patient_id where e.dx_group = 78 group by e.patient_id
  having coalesce(max(p.death_date), date '2025-12-31') - min(e.admit_date) >= 730) t;

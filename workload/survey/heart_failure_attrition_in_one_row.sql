-- Attrition in one row: heart failure, then seen since 2024, then on a diuretic, then without
-- dementia.
-- weight: 11
select count(*) as step1, sum(seen) as step2, sum(seen * rx) as step3, sum(seen * rx * (1 - dem)) as step4 from (
  select e.patient_id, max(case when e.admit_date >= '2024-01-01' then 1 else 0 end) as seen, max(case when m.patient_id is not null then 1 else 0 end) as rx, max(case when e.dx_group = 78 then 1 else 0 end) as dem
  from encounters e left join (select distinct patient_id from medications where drug_id = 3420) m on e.patient_id = m.patient_id
  group by e.patient_id having sum(case when e.dx_group = 304 then 1 else 0 end) > 0) t;

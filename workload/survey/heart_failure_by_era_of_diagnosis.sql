-- How many people were first diagnosed with heart failure before, during and after the pandemic?
-- weight: 11
select era, count(*) as n from (select patient_id, case when min(admit_date) < '2020-03-01' then '1 before' when min(admit_date) < '2022-03-01' then '2 during' else '3 after' end as era
  from encounters where dx_group = 304 group by patient_id) t group by era order by era;

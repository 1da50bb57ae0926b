-- For people with fibrillation, what is the first reason that excludes them from the trial?
-- weight: 10
select reason, count(*) as n from (
  select c.patient_id, case when d.patient_id is null then '1 not registered' when d.dead = 1 then '2 dead' when d.yob > 1960 then '3 too young'
              when c.bleed = 1 then '4 bleed' when c.ckd = 1 then '5 kidney disease' else '6 eligible' end as reason
  from (select patient_id, max(case when dx_group = 515 then 1 else 0 end) as af, max(case when dx_group = 402 then 1 else 0 end) as bleed, max(case when dx_group = 407 then 1 else 0 end) as ckd from encounters group by patient_id) c
  left join (select patient_id, min(birth_year) as yob, max(case when death_date is not null then 1 else 0 end) as dead from patients group by patient_id) d on c.patient_id = d.patient_id where c.af = 1) t
group by reason order by reason;

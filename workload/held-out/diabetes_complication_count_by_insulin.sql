-- How many kinds of complication do people with diabetes have, with and without insulin?
-- weight: 4
select ins, kinds, count(*) as n from (select d.patient_id, case when i.patient_id is null then 0 else 1 end as ins, count(distinct c.dx_group) as kinds
  from (select patient_id, min(admit_date) as dt from encounters where dx_group = 309 group by patient_id) d
  left join (select distinct patient_id from medications where drug_id = 477) i on d.patient_id = i.patient_id
  left join encounters c on d.patient_id = c.patient_id and c.admit_date >= d.dt and c.dx_group in (407, 299, 510, 304) group by 1, 2) t group by ins, kinds order by ins, kinds;

-- How many people's first kidney disease code came 90 days or more after their first sepsis?
-- weight: 10
select sum(case when ckd_dt - sep_dt >= 90 then 1 else 0 end) as new_ckd, count(sep_dt) as sepsis from (
  select patient_id, min(case when substr(dx_code, 1, 3) = 'I78' then admit_date else null end) as sep_dt, min(case when substr(dx_code, 1, 3) = 'T38' then admit_date else null end) as ckd_dt from encounters group by patient_id) t;

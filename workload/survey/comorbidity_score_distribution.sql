-- How is a weighted comorbidity score distributed over people seen in 2023 and 2024?
-- weight: 4
select mi + chf + cva + copd + dm + 2 * ckd + 2 * ca as score, count(*) as n
from (select patient_id,
        max(case when dx_group = 299 then 1 else 0 end) as mi, max(case when dx_group = 304 then 1 else 0 end) as chf,
        max(case when dx_group = 510 then 1 else 0 end) as cva, max(case when dx_group in (196, 201) then 1 else 0 end) as copd,
        max(case when dx_group = 309 then 1 else 0 end) as dm, max(case when dx_group = 407 then 1 else 0 end) as ckd,
        max(case when dx_group between 390 and 399 then 1 else 0 end) as ca
      from encounters where admit_date between date '2023-01-01' and date '2024-12-31' group by patient_id) as flags
group by 1 order by 1;

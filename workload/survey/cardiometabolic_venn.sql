-- How do hypertension, diabetes and high lipids overlap?
-- weight: 10
select htn, dm, lipid, count(*) as n
from (select patient_id,
             max(case when dx_group = 98 then 1 else 0 end) as htn,
             max(case when dx_group = 309 then 1 else 0 end) as dm,
             max(case when dx_group = 520 then 1 else 0 end) as lipid
      from encounters group by patient_id) f
group by htn, dm, lipid order by htn, dm, lipid;

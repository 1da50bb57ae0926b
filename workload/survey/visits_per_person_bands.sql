-- How many people had 1, 2-4, 5-9 or 10 and more visits in 2025?
-- weight: 5
select case when n = 1 then '1' when n between 2 and 4 then '2-4' when n between 5 and 9 then '5-9' else '10+' end as band, count(*) as people, sum(n) as visits
from (select patient_id, count(*) as n from encounters where admit_date between '2025-01-01' and '2025-12-31' group by patient_id) t group by 1 order by min(n);

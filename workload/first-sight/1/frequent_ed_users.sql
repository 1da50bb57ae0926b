-- How are 2024 ED patients distributed by their number of visits?
-- weight: 5
select case when n = 1 then '1' when n <= 3 then '2-3' when n <= 9 then '4-9' else 'ten or more' end as visit_band,
       count(*) as patients, sum(n) as visits
from (select patient_id, count(*) as n
      from encounters
      where enc_type = 'ED' and admit_date >= '2024-01-01' and admit_date < '2025-01-01'
      group by patient_id) t
group by 1
order by 1;

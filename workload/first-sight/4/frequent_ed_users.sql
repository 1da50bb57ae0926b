-- How many patients made 1, 2-3 or 4+ ED visits in 2025, and how many visits do they account for?
select case when n = 1 then '1' when n <= 3 then '2-3' else '4+' end as ed_visits,
       count(*) as patients, sum(n) as visits
from (select patient_id, count(*) as n from encounters
      where enc_type = 'ED' and admit_date between '2025-01-01' and '2025-12-31'
      group by patient_id) x
group by 1
order by 1;

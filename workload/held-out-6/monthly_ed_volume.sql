-- How many emergency visits and patients were there each month in 2024 and 2025?
-- weight: 3
select cast(date_trunc('month', admit_date) as date) as visit_month,
       count(*) as visits,
       count(distinct patient_id) as patients
from encounters
where enc_type = 'ED'
  and admit_date >= date '2024-01-01' and admit_date < date '2026-01-01'
group by 1
order by 1;

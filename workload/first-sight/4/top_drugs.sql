-- Which 20 drugs had the most users in 2025?
select drug_id, count(distinct patient_id) as users, count(*) as fills, round(avg(days_supply), 1) as avg_supply
from medications
where start_date between '2025-01-01' and '2025-12-31'
group by drug_id
order by users desc, drug_id
limit 20;

-- weight: 2
-- Among patients with four or more clinic visits in 2024, what share of visits was with their usual provider?
with pp as (
  select patient_id, provider_id, count(*) as n from encounters
  where enc_type = 'AV' and provider_id is not null and admit_date between '2024-01-01' and '2024-12-31'
  group by 1, 2
), upc as (
  select patient_id, max(n) as usual, sum(n) as total from pp group by 1 having sum(n) >= 4
)
select case when usual >= 0.75 * total then '3 high' when usual >= 0.5 * total then '2 medium' else '1 low' end as continuity,
       count(*) as patients, ROUND(CAST(avg(1.0 * usual / total) AS NUMERIC(24, 10)), 3) as mean_upc
from upc
group by 1
order by 1;

-- With a 30-day grace period, how long does the first treatment era of each common drug last?
-- weight: 1
with fills as (
  select patient_id, drug_id, start_date, max(start_date + coalesce(days_supply, 30)) as end_date
  from medications
  where drug_id in (861, 3335, 1714, 93, 2567, 946)
  group by patient_id, drug_id, start_date
), lagged as (
  select *, max(end_date) over (partition by patient_id, drug_id order by start_date
                                rows between unbounded preceding and 1 preceding) as covered_to
  from fills
), numbered as (
  select *, sum(case when covered_to is null or start_date > covered_to + 30 then 1 else 0 end)
              over (partition by patient_id, drug_id order by start_date) as era
  from lagged
), eras as (
  select patient_id, drug_id, era, min(start_date) as era_start, max(end_date) - min(start_date) as days, count(*) as fills
  from numbered group by patient_id, drug_id, era
)
select drug_id, count(*) as starters, round(avg(fills), 2) as mean_fills,
       percentile_cont(0.5) within group (order by days) as median_days,
       round(100.0 * count(*) filter (where days >= 180) / count(*), 1) as pct_persistent_180
from eras
where era = 1 and era_start < date '2025-01-01'
group by drug_id
order by drug_id;

-- What proportion of days is covered in the first year on drug 7, by starting year?
-- weight: 1
with fills as (
  select patient_id, start_date, start_date + days_supply as runs_out,
         min(start_date) over (partition by patient_id) as index_date
  from medications
  where drug_id = 7 and days_supply is not null
), clipped as (
  select patient_id, index_date, start_date, least(runs_out, index_date + 365) as runs_out,
         max(runs_out) over (partition by patient_id order by start_date, runs_out
                             rows between unbounded preceding and 1 preceding) as covered_until
  from fills
  where start_date < index_date + 365 and index_date < date '2026-01-01'
), covered as (
  select patient_id, index_date,
         sum(greatest(0, runs_out - greatest(start_date, coalesce(covered_until, start_date)))) as days_covered
  from clipped
  group by patient_id, index_date
)
select cast(extract(year from index_date) as integer) as index_year, count(*) as patients,
       round(avg(days_covered) / 365.0, 3) as mean_pdc,
       sum(case when days_covered >= 292 then 1 else 0 end) as adherent
from covered
group by 1
order by 1;

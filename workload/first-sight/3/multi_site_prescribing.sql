-- For which drugs do patients most often get an early refill from a different hospital?
-- weight: 2
with f as (
  select patient_id, drug_id, hospital_id, start_date,
         lag(hospital_id) over w as prev_hospital,
         lag(start_date + days_supply) over w as prev_runs_out
  from medications
  where start_date >= date '2020-01-01' and days_supply is not null
  window w as (partition by patient_id, drug_id order by start_date, hospital_id, days_supply)
)
select drug_id, count(*) as early_fills, count(distinct patient_id) as patients,
       round(avg(prev_runs_out - start_date), 1) as mean_days_early
from f
where prev_hospital <> hospital_id and start_date < prev_runs_out
group by drug_id
order by patients desc, drug_id
limit 15;

-- After a first group 98 diagnosis, how many start drug 861 or 2098 within a year, and how soon, by race?
-- weight: 2
with dx as (
  select patient_id, min(admit_date) as dx_date from encounters where dx_group = 98 group by patient_id
), rx as (
  select dx.patient_id, min(m.start_date) - dx.dx_date as days_to_rx
  from dx
  left join medications m on m.patient_id = dx.patient_id and m.drug_id in (861, 2098)
                         and m.start_date between dx.dx_date and dx.dx_date + 365
  where dx.dx_date between date '2016-01-01' and date '2024-12-31'
  group by dx.patient_id, dx.dx_date
), demo as (
  select distinct on (patient_id) patient_id, race from patients order by patient_id, race is null, hospital_id, race
)
select coalesce(race, 'unknown') as race, count(*) as diagnosed, count(days_to_rx) as treated,
       percentile_cont(0.5) within group (order by days_to_rx) as median_days
from rx join demo using (patient_id)
group by 1
order by 1;

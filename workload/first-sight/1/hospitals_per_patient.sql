-- At how many different hospitals have patients been seen since 2021?
-- weight: 5
with s as (
  select patient_id, count(distinct hospital_id) as hospitals
  from encounters where admit_date >= date '2021-01-01' group by patient_id
)
select hospitals, count(*) as patients, round(100.0 * count(*) / sum(count(*)) over (), 2) as pct
from s group by hospitals order by hospitals;

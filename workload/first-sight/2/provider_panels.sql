-- How large were outpatient providers' 2025 panels at each hospital?
-- weight: 5
with panel as (
  select hospital_id, provider_id, count(distinct patient_id) as patients
  from encounters
  where enc_type = 'AV' and provider_id is not null and admit_date between date '2025-01-01' and date '2025-12-31'
  group by hospital_id, provider_id
)
select hospital_id, count(*) as providers, round(avg(patients), 1) as mean_panel, max(patients) as largest_panel
from panel group by hospital_id order by hospital_id;

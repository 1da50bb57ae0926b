-- How many patients diagnosed with cancer before 2022 are alive and were seen again in 2026, by age band?
-- weight: 1
with hx as (
  select patient_id, min(case when dx_group between 40 and 47 then admit_date end) as first_cancer, max(admit_date) as last_seen
  from encounters group by patient_id
), pt as (
  select patient_id, max(birth_year) as birth_year, max(death_date) as death_date from patients group by patient_id
)
select case when 2026 - birth_year < 40 then 'under 40' when 2026 - birth_year < 65 then '40-64' else '65+' end as age_band, count(*) as n
from hx join pt using (patient_id)
where first_cancer < date '2022-01-01' and last_seen >= date '2026-01-01' and death_date is null
group by 1 order by 1;

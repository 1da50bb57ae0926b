-- How many patients first diagnosed with colorectal cancer since 2024 had no chemotherapy up to 90 days after diagnosis?
-- weight: 2
with dx as (
  select patient_id, min(admit_date) as dx_date from encounters where dx_group = 42 group by patient_id
)
select count(*) as n
from dx
where dx_date >= date '2024-01-01'
  and not exists (select 1 from medications m
                  where m.patient_id = dx.patient_id and m.drug_id in (280, 287, 294) and m.start_date <= dx.dx_date + 90);

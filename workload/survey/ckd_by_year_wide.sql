-- How many people had a kidney disease visit in each of four years, side by side for each hospital?
-- weight: 11
select hospital_id,
  count(distinct case when extract(year from admit_date) = 2022 then patient_id end) as y2022, count(distinct case when extract(year from admit_date) = 2023 then patient_id end) as y2023,
  count(distinct case when extract(year from admit_date) = 2024 then patient_id end) as y2024, count(distinct case when extract(year from admit_date) = 2025 then patient_id end) as y2025
from encounters where dx_group = 407 group by hospital_id order by hospital_id;

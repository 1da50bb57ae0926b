-- How does the number of diagnosis groups in 2022-2023 relate to being admitted in 2024?
-- weight: 2
with baseline as (
  select patient_id, count(distinct dx_group) as conditions
  from encounters where admit_date between '2022-01-01' and '2023-12-31' group by 1
), outcome as (
  select patient_id, count(*) as stays, sum(length_of_stay) as bed_days
  from encounters where enc_type = 'IP' and admit_date between '2024-01-01' and '2024-12-31' group by 1
)
select least(b.conditions, 8) as conditions_capped, count(*) as patients, count(o.patient_id) as admitted,
       round(1000.0 * sum(coalesce(o.stays, 0)) / count(*), 1) as stays_per_1000,
       round(avg(coalesce(o.bed_days, 0)), 2) as mean_bed_days
from baseline b left join outcome o on o.patient_id = b.patient_id
group by 1
order by 1;

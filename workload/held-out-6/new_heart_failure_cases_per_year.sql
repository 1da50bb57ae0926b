-- How many patients had their first heart failure diagnosis (group 5) in each year since 2019?
-- weight: 2
with first_dx as (
  select patient_id, min(admit_date) as dx_date
  from encounters
  where dx_group = 5
  group by patient_id
)
select cast(extract(year from dx_date) as integer) as dx_year, count(*) as new_cases
from first_dx
where dx_date >= date '2019-01-01'
group by 1
order by 1;

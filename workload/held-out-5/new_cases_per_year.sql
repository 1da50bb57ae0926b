-- weight: 5
-- How many patients get their first group 88 diagnosis each year?
with first_dx as (select patient_id, min(admit_date) as dt from encounters where dx_group = 88 group by 1)
select extract(year from dt)::int as yr, count(*) as new_cases
from first_dx
where dt between '2013-01-01' and '2025-12-31'
group by 1
order by 1;

-- How many newly diagnosed lung cancer patients appear each quarter, to project accrual?
-- weight: 2
select cast(date_trunc('quarter', first_dx) as date) as quarter, count(*) as new_patients
from (select patient_id, min(admit_date) as first_dx from encounters where dx_group = 41 group by patient_id) f
where first_dx >= date '2023-01-01'
group by 1
order by 1;

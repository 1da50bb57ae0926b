-- How many people with high lipids have a latest lipid visit within one, two or more years?
-- weight: 11
select count(*) as total, count(case when days <= 365 then 1 end) as within_1y, count(case when days <= 730 then 1 end) as within_2y
from (select patient_id, min(date '2025-12-31' - admit_date) as days from encounters where dx_group = 520 and admit_date <= date '2025-12-31' group by patient_id) t;

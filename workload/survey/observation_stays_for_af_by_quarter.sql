-- How many people had an observation stay for fibrillation in each quarter since 2023?
-- weight: 10
select extract(year from admit_date) as yr, extract(quarter from admit_date) as qtr, count(distinct patient_id) as n
from encounters where enc_type = 'OS' and dx_group = 515 and admit_date >= '2023-01-01' group by 1, 2 order by 1, 2;

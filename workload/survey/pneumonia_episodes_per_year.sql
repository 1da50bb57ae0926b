-- How many pneumonia episodes, separated by 45 clear days, began in each year?
-- weight: 3
select extract(year from a.admit_date) as yr, count(*) as episodes
from (select distinct patient_id, admit_date from encounters where dx_group = 88) a
where not exists (select 1 from encounters b where b.patient_id = a.patient_id and b.dx_group = 88 and a.admit_date - b.admit_date between 1 and 45)
group by 1 order by 1;

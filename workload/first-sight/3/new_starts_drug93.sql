-- How many patients started drug 93 for the first time each year?
-- weight: 5
select extract(year from started) as yr, count(*) as new_users
from (select patient_id, min(start_date) as started from medications where drug_id = 93 group by patient_id) s
group by yr
order by yr;

-- How often does a person have more than one encounter on a day, by year?
-- weight: 3
select extract(year from admit_date) as yr, count(*) as person_days, sum(case when n > 1 then 1 else 0 end) as multi, sum(case when sites > 1 then 1 else 0 end) as multi_site
from (select patient_id, admit_date, count(*) as n, count(distinct hospital_id) as sites from encounters group by patient_id, admit_date) t group by 1 order by 1;

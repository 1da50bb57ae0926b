-- How many patients with an E62 code since 2021 could each site contribute?
select hospital_id, count(distinct patient_id) as patients, count(*) as visits
from encounters
where dx_code like 'E62%' and admit_date >= date '2021-01-01'
group by hospital_id
order by hospital_id;

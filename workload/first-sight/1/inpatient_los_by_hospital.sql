-- What were the mean and median inpatient lengths of stay at each hospital in 2024?
-- weight: 5
select hospital_id, count(*) as stays,
       round(avg(length_of_stay), 2) as mean_los,
       percentile_cont(0.5) within group (order by length_of_stay) as median_los
from encounters
where enc_type = 'IP' and extract(year from admit_date) = 2024
group by hospital_id
order by hospital_id;

-- How does mortality after 2023 vary by quartile of visits in 2022 and 2023?
-- weight: 3
with v as (select patient_id, count(*) as n, ntile(4) over (order by count(*), patient_id) as quartile from encounters where admit_date between '2022-01-01' and '2023-12-31' group by patient_id)
select quartile, count(*) as people, avg(n) as mean_visits, count(d.patient_id) as died from v left join (select distinct patient_id from patients where death_date > '2023-12-31') d on v.patient_id = d.patient_id group by quartile order by quartile;

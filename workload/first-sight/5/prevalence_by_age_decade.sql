-- Among patients seen in 2024, what share had ever been diagnosed with group 309, by decade of age?
with active as (
  select distinct patient_id from encounters where admit_date between '2024-01-01' and '2024-12-31'
), cases as (
  select distinct patient_id from encounters where dx_group = 309 and admit_date <= '2024-12-31'
), ages as (
  select patient_id, 2024 - min(birth_year) as age from patients group by patient_id
)
select floor(g.age / 10.0) * 10 as decade, count(*) as n, count(c.patient_id) as cases,
       round(100.0 * count(c.patient_id) / count(*), 2) as pct
from active a
join ages g on g.patient_id = a.patient_id
left join cases c on c.patient_id = a.patient_id
where g.age between 0 and 89
group by 1
order by 1;

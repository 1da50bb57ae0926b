-- What share of people dies within 30, 90 and 365 days of their last sepsis visit, by age?
-- weight: 4
select case when age < 50 then '<50' when age < 70 then '50-69' else '70+' end as agecat, count(*) as n,
       sum(case when days <= 30 then 1 else 0 end) as d30, sum(case when days <= 90 then 1 else 0 end) as d90, sum(case when days <= 365 then 1 else 0 end) as d365
from (select e.patient_id, extract(year from max(e.admit_date)) - min(p.birth_year) as age, min(p.death_date) - max(e.admit_date) as days
      from encounters e, patients p where e.patient_id = p.patient_id and e.dx_group = 186 group by e.patient_id) t group by 1 order by 1;

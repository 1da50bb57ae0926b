-- How many chronic conditions do people have on average, by decade of age?
-- weight: 4
select floor((2025 - yob) / 10.0) * 10 as age, count(*) as n, avg(coalesce(k, 0)) as mean_conditions, sum(case when k >= 3 then 1 else 0 end) as three_plus
from (select patient_id, max(birth_year) as yob from patients where birth_year between 1920 and 2025 group by patient_id) p
left join (select patient_id, count(distinct dx_group) as k from encounters where dx_group in (98, 309, 520, 201, 412, 304, 515, 196, 407, 83, 294, 78) group by patient_id) c on p.patient_id = c.patient_id group by 1 order by 1;

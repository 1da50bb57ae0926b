-- Visits per observed person at each age from 60 to 70, for a discontinuity study at 65.
-- weight: 1
with p as (select patient_id, min(birth_year) as yob from patients group by patient_id having min(birth_year) = max(birth_year)),
v as (select e.patient_id, extract(year from admit_date) - yob as age, count(*) as n, sum(case when enc_type = 'ED' then 1 else 0 end) as ed from encounters e join p on e.patient_id = p.patient_id group by 1, 2),
o as (select patient_id, min(age) as lo, max(age) as hi from v group by patient_id)
select a.age, count(*) as observed, avg(coalesce(v.n, 0)) as visits, avg(coalesce(v.ed, 0)) as ed_visits
from o join generate_series(60, 70) a (age) on a.age between o.lo and o.hi left join v on v.patient_id = o.patient_id and v.age = a.age group by a.age order by a.age;

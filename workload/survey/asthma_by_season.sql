-- In which season do children and adults have acute asthma visits?
-- weight: 3
select case when extract(month from e.admit_date) in (12, 1, 2) then 'winter' when extract(month from e.admit_date) in (3, 4, 5) then 'spring' when extract(month from e.admit_date) in (6, 7, 8) then 'summer' else 'autumn' end as season,
       case when extract(year from e.admit_date) - p.yob < 18 then 'child' else 'adult' end as grp, count(*) as visits
from encounters e inner join (select patient_id, min(birth_year) as yob from patients group by patient_id) p on e.patient_id = p.patient_id where e.dx_group = 201 and e.enc_type in ('ED', 'IP', 'OS') group by 1, 2 order by 1, 2;

-- What share of admissions is for conditions that clinics could have managed, by race?
-- weight: 4
select coalesce(p.race, 'missing') as race, count(*) as admissions,
       round(avg(case when e.dx_group in (201, 196, 304, 309, 191, 88) then 100.0 else 0 end), 1) as pct_avoidable
from encounters e left join (select patient_id, max(race) as race from patients group by patient_id) p on e.patient_id = p.patient_id
where e.enc_type = 'IP' and e.admit_date >= '2020-01-01' group by coalesce(p.race, 'missing') order by 1;

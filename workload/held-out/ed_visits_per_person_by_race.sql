-- How many emergency visits does a person with asthma have, by race?
-- weight: 4
select p.race, count(*) as people, round(avg(u.ed), 2) as mean_ed from (select patient_id, min(race) as race from patients group by patient_id) p
join (select patient_id, count(case when enc_type = 'ED' then 1 end) as ed from encounters group by patient_id having max(case when dx_group = 201 then 1 else 0 end) = 1 and count(*) < 1000) u on p.patient_id = u.patient_id group by p.race order by p.race;

-- How many people have more asthma codes than COPD codes, and at least two?
-- weight: 10
select count(*) as n from (select patient_id, count(*) as n from encounters where dx_group = 201 group by patient_id) a
left join (select patient_id, count(*) as n from encounters where dx_group = 196 group by patient_id) c on a.patient_id = c.patient_id where a.n >= 2 and (c.n is null or a.n > c.n);

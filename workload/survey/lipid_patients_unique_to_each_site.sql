-- How many of each hospital's lipid patients are known to no other hospital?
-- weight: 10
select hospital_id, count(distinct patient_id) as n from encounters
where dx_group = 520 and patient_id in (select patient_id from patients group by patient_id having count(distinct hospital_id) = 1) group by hospital_id order by hospital_id;

-- Observed and expected readmissions by hospital, from rates by diagnosis and age.
-- weight: 1
with ip as (select patient_id, hospital_id, dx_group, admit_date, case when lead(admit_date) over (partition by patient_id order by admit_date, encounter_id, hospital_id) - admit_date - length_of_stay between 1 and 30 then 1 else 0 end as y from encounters where enc_type = 'IP'),
a as (select ip.*, case when extract(year from admit_date) - yob >= 65 then 1 else 0 end as aged from ip join (select patient_id, min(birth_year) as yob from patients group by patient_id) p on ip.patient_id = p.patient_id),
r as (select dx_group, aged, avg(y) as p from a group by dx_group, aged)
select a.hospital_id, count(*) as n, sum(y) as observed, round(sum(r.p), 1) as expected from a join r on a.dx_group = r.dx_group and a.aged = r.aged group by a.hospital_id order by 1;

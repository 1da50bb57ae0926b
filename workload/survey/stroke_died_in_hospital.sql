-- How many people died during a stroke admission?
-- weight: 11
select count(distinct a.patient_id) as n from encounters a, patients b
where a.patient_id = b.patient_id and a.dx_group = 510 and a.enc_type = 'IP' and b.death_date >= a.admit_date and b.death_date <= a.admit_date + a.length_of_stay + 1;

-- How many people had a clinic visit at the same hospital after leaving it from a sepsis stay?
-- weight: 10
select count(distinct a.patient_id) as n from encounters a inner join encounters b on a.patient_id = b.patient_id and a.hospital_id = b.hospital_id
where a.dx_group = 186 and a.enc_type = 'IP' and b.enc_type = 'AV' and b.admit_date > a.admit_date + a.length_of_stay;

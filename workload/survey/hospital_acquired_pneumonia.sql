-- How many stays for another cause had pneumonia coded from their third day to discharge?
-- weight: 10
select count(distinct s.encounter_id) as n from encounters s inner join encounters p on s.patient_id = p.patient_id and s.hospital_id = p.hospital_id
where s.enc_type = 'IP' and s.dx_group <> 88 and p.dx_group = 88 and p.admit_date between s.admit_date + 2 and s.admit_date + s.length_of_stay;

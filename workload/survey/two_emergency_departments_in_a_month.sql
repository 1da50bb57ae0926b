-- How many people went to two different emergency departments within 30 days?
-- weight: 10
select count(distinct a.patient_id) as n from encounters a inner join encounters b on a.patient_id = b.patient_id and a.enc_type = b.enc_type
where a.enc_type = 'ED' and a.hospital_id <> b.hospital_id and b.admit_date between a.admit_date and a.admit_date + 30;

-- For how many people was the very next visit after outpatient pneumonia an admission?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, dx_group, enc_type, LEAD(enc_type) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS next_type FROM encounters) t
WHERE dx_group = 88 AND enc_type = 'AV' AND next_type = 'IP';

-- How many pneumonia admissions had no other admission in the 90 days before?
-- weight: 11
SELECT COUNT(*) AS community_acquired FROM encounters i
LEFT JOIN encounters prev ON prev.patient_id = i.patient_id AND prev.enc_type = 'IP' AND prev.admit_date BETWEEN i.admit_date - 90 AND i.admit_date AND prev.encounter_id <> i.encounter_id
WHERE i.dx_group = 88 AND i.enc_type = 'IP' AND prev.patient_id IS NULL;

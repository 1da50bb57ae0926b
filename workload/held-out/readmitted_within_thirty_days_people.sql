-- How many people were readmitted within 30 days at least once since 2023?
-- weight: 13
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.encounter_id != b.encounter_id
WHERE a.enc_type = 'IP' AND b.enc_type = 'IP' AND a.admit_date >= '2023-01-01' AND b.admit_date BETWEEN a.admit_date + COALESCE(a.length_of_stay, 0) + 1 AND a.admit_date + COALESCE(a.length_of_stay, 0) + 30;

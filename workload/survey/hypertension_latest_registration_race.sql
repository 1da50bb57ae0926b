-- How many people with hypertension are of each race, going by the hospital that saw them last?
-- weight: 10
WITH last_enc AS (SELECT patient_id, hospital_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date DESC, hospital_id) AS rn FROM encounters WHERE dx_group = 98)
SELECT p.race, COUNT(DISTINCT l.patient_id) AS n FROM last_enc l JOIN patients p ON p.patient_id = l.patient_id AND p.hospital_id = l.hospital_id WHERE l.rn = 1 GROUP BY p.race ORDER BY p.race;

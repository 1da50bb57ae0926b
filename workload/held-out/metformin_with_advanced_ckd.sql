-- How many people filled metformin after their second kidney disease code?
-- weight: 11
WITH k AS (SELECT patient_id, admit_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date) AS n FROM encounters WHERE dx_group = 407)
SELECT COUNT(DISTINCT k.patient_id) FROM k JOIN medications m ON m.patient_id = k.patient_id WHERE k.n = 2 AND m.drug_id = 3335 AND m.start_date > k.admit_date;

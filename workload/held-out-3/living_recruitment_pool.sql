-- weight: 8
-- How many patients seen for diagnosis 412 since 2024 have no death on record?
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 412 AND admit_date >= DATE '2024-01-01'
AND patient_id NOT IN (SELECT patient_id
FROM patients
WHERE death_date IS NOT NULL);

-- weight: 10
-- How many patients had diagnosis 309 in 2025?
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 309 AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31';

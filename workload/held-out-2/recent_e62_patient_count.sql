-- How many patients had an E62.x diagnosis in the last two calendar years?
-- weight: 6
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_code LIKE 'E62%' AND admit_date >= DATE '2024-01-01' AND admit_date < DATE '2026-01-01';

-- weight: 4
-- How many patients had diagnosis 309 at least 30 days before diagnosis 520?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM encounters a
WHERE a.dx_group = 309 AND EXISTS (SELECT 1
FROM encounters b
WHERE b.patient_id = a.patient_id AND b.dx_group = 520 AND b.admit_date >= a.admit_date + INTERVAL '30 days');

-- weight: 4
-- How many patients had diagnosis 520 in 2024 after two years in care without it?
SELECT COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e
WHERE e.dx_group = 520 AND e.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
AND NOT EXISTS (SELECT 1
FROM encounters w
WHERE w.patient_id = e.patient_id AND w.dx_group = 520 AND w.admit_date BETWEEN e.admit_date - 730 AND e.admit_date - 1)
AND EXISTS (SELECT 1
FROM encounters v
WHERE v.patient_id = e.patient_id AND v.admit_date BETWEEN e.admit_date - 730 AND e.admit_date - 1);

-- How many patients had a diabetes encounter (group 3) in 2024 or 2025?
-- weight: 4
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 3
  AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31';

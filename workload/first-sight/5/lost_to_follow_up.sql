-- How many patients seen for diagnosis 98 in 2023 had no visit at all in 2024 or 2025?
SELECT COUNT(DISTINCT patient_id) AS lost
FROM encounters
WHERE dx_group = 98 AND admit_date BETWEEN '2023-01-01' AND '2023-12-31'
  AND patient_id NOT IN (SELECT patient_id FROM encounters WHERE admit_date BETWEEN '2024-01-01' AND '2025-12-31');

-- How many living people with diabetes have not been seen since 2023?
-- weight: 11
WITH last_visit AS (SELECT patient_id, MAX(admit_date) AS last_dt FROM encounters GROUP BY patient_id)
SELECT COUNT(*) FROM last_visit l
WHERE l.last_dt < '2024-01-01' AND l.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 309)
  AND l.patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL);

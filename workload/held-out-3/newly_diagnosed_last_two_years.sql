-- weight: 6
-- How many patients were first diagnosed with 93 in 2024 or 2025?
WITH first_dx AS (SELECT patient_id, MIN(admit_date) AS dx_date
FROM encounters
WHERE dx_group = 93
GROUP BY patient_id)
SELECT COUNT(*) AS n
FROM first_dx
WHERE dx_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31';

-- weight: 7
-- How many patients first had diagnosis 309 in 2024 or 2025?
WITH first_dx AS (SELECT patient_id, MIN(admit_date) AS dt FROM encounters WHERE dx_group = 309 GROUP BY patient_id)
SELECT COUNT(*) AS n FROM first_dx WHERE dt BETWEEN DATE '2024-01-01' AND DATE '2025-12-31';

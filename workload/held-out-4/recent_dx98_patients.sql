-- weight: 10
-- How many patients had diagnosis group 98 in 2023-2025?
SELECT COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_group = 98 AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31';

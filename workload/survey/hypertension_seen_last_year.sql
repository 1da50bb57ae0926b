-- How many people had a hypertension visit in 2025?
-- weight: 20
SELECT COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_group = 98 AND admit_date BETWEEN '2025-01-01' AND '2025-12-31';

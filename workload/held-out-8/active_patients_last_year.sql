-- How many patients had any visit in 2026?
-- weight: 2
SELECT COUNT(DISTINCT patient_id) AS active_patients FROM encounters
WHERE admit_date BETWEEN '2026-01-01' AND '2026-12-31';

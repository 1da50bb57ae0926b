-- How many patients were seen for sleep apnea in 2026?
-- weight: 3
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 17 AND admit_date BETWEEN '2026-01-01' AND '2026-12-31';

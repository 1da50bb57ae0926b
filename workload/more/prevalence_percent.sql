SELECT ROUND(100.0 * (SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 2) / NULLIF((SELECT COUNT(DISTINCT patient_id) FROM patients), 0), 2) AS "Prevalence (%)"

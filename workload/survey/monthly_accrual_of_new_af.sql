-- How many newly diagnosed fibrillation patients could we enrol each month, going by 2024 and 2025?
-- weight: 12
SELECT DATE_TRUNC('month', first_dx)::date AS month_start, COUNT(*) AS n
FROM (SELECT patient_id, MIN(admit_date) AS first_dx FROM encounters WHERE dx_group = 515 GROUP BY patient_id) f
WHERE first_dx >= '2024-01-01' AND first_dx < '2026-01-01' GROUP BY 1 ORDER BY 1;

-- weight: 6
-- How many patients a year are admitted with diagnosis 309 or 520?
SELECT CAST(EXTRACT(YEAR FROM admit_date) AS INTEGER) AS yr, COUNT(DISTINCT patient_id) AS n
FROM encounters
WHERE enc_type = 'IP' AND dx_group IN (309, 520) AND admit_date >= '2016-01-01' AND admit_date < '2026-01-01'
GROUP BY 1 ORDER BY 1;

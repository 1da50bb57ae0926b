-- How many patients and visits were there for diagnosis group 309 each year?
-- weight: 5
SELECT DATE_PART('year', admit_date) AS yr, COUNT(DISTINCT patient_id) AS patients, COUNT(*) AS visits
FROM encounters
WHERE dx_group = 309 AND admit_date >= '2015-01-01' AND admit_date < '2026-01-01'
GROUP BY 1
ORDER BY 1;

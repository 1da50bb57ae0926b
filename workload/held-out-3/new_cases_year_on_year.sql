-- weight: 2
-- How did the number of new cases of diagnosis 412 change from year to year?
WITH f AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 412
GROUP BY patient_id),
y AS (SELECT CAST(EXTRACT(YEAR FROM d) AS INTEGER) AS yr, COUNT(*) AS n
FROM f
WHERE d BETWEEN DATE '2015-01-01' AND DATE '2025-12-31'
GROUP BY 1)
SELECT yr, n, n - LAG(n) OVER (ORDER BY yr) AS difference
FROM y ORDER BY yr;

-- How did overdose visits change from year to year?
-- weight: 4
WITH y AS (SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS n FROM encounters WHERE dx_group = 500 AND admit_date BETWEEN '2014-01-01' AND '2025-12-31' GROUP BY 1)
SELECT yr, n, ROUND(100.0 * (n - LAG(n) OVER (ORDER BY yr)) / LAG(n) OVER (ORDER BY yr), 1) AS pct_change FROM y ORDER BY yr;

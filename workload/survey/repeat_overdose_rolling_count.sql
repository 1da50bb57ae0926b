-- How many overdose visits were at least the second within 90 days, by year?
-- weight: 3
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS visits, SUM(CASE WHEN recent > 1 THEN 1 ELSE 0 END) AS repeats FROM (
  SELECT admit_date, COUNT(*) OVER (PARTITION BY patient_id ORDER BY admit_date RANGE BETWEEN INTERVAL '90 days' PRECEDING AND CURRENT ROW) AS recent FROM encounters WHERE dx_group = 500) t GROUP BY 1 ORDER BY 1;

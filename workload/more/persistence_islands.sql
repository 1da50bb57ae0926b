WITH g AS (SELECT patient_id, start_date, CASE WHEN start_date - LAG(start_date) OVER (PARTITION BY patient_id ORDER BY start_date) <= 60 THEN 0 ELSE 1 END AS new_era FROM (SELECT DISTINCT patient_id, start_date FROM medications WHERE drug_id = 14) m),
e AS (SELECT *, SUM(new_era) OVER (PARTITION BY patient_id ORDER BY start_date) era FROM g),
eras AS (SELECT patient_id, era, MAX(start_date) - MIN(start_date) AS days FROM e GROUP BY 1, 2)
SELECT COUNT(*) eras, AVG(days) mean_days FROM eras

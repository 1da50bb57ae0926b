-- How many SSRI eras are there with a 30-day persistence window, and how long are they?
-- weight: 1
WITH x AS (SELECT DISTINCT patient_id, start_date, start_date + COALESCE(days_supply, 1) AS end_date FROM medications WHERE drug_id = 2567),
m AS (SELECT *, CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY patient_id ORDER BY start_date, end_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 THEN 0 ELSE 1 END AS is_start FROM x),
g AS (SELECT *, SUM(is_start) OVER (PARTITION BY patient_id ORDER BY start_date, end_date ROWS UNBOUNDED PRECEDING) AS era FROM m),
eras AS (SELECT patient_id, era, MAX(end_date) - MIN(start_date) AS days FROM g GROUP BY patient_id, era)
SELECT COUNT(DISTINCT patient_id) AS persons, COUNT(*) AS eras, AVG(days) AS mean_days FROM eras;

-- weight: 2
-- How many eras of drug 3335 are there with a 30-day gap allowed, and how long are they?
WITH x AS (SELECT patient_id, start_date, MAX(start_date + COALESCE(days_supply, 1)) AS end_date
FROM medications
WHERE drug_id = 3335
GROUP BY patient_id, start_date),
y AS (SELECT x.*, MAX(end_date) OVER (PARTITION BY patient_id ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS prior_end
FROM x),
z AS (SELECT y.*, SUM(CASE WHEN prior_end IS NULL OR start_date > prior_end + 30 THEN 1 ELSE 0 END) OVER (PARTITION BY patient_id ORDER BY start_date) AS era
FROM y),
eras AS (SELECT patient_id, era, MAX(end_date) - MIN(start_date) AS era_days
FROM z
GROUP BY patient_id, era)
SELECT COUNT(DISTINCT patient_id) AS n_patients, COUNT(*) AS era_count, SUM(era_days) AS total_days
FROM eras;

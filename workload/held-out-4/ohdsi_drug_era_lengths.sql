-- weight: 1
-- How many eras, allowing 30-day gaps, do four drugs have, and how long are they?
WITH exposure AS (
  SELECT patient_id AS person_id, drug_id, start_date, MAX(start_date + COALESCE(days_supply, 1)) AS end_date
  FROM medications WHERE drug_id IN (861, 3335, 1714, 2567) GROUP BY 1, 2, 3),
marked AS (
  SELECT *, CASE WHEN MAX(end_date) OVER (PARTITION BY person_id, drug_id ORDER BY start_date
                      ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 30 >= start_date THEN 0 ELSE 1 END AS is_start FROM exposure),
grouped AS (SELECT *, SUM(is_start) OVER (PARTITION BY person_id, drug_id ORDER BY start_date ROWS UNBOUNDED PRECEDING) AS era FROM marked),
eras AS (SELECT person_id, drug_id, MAX(end_date) - MIN(start_date) AS era_days FROM grouped GROUP BY person_id, drug_id, era)
SELECT drug_id, COUNT(DISTINCT person_id) AS persons, COUNT(*) AS era_count, ROUND(AVG(era_days), 1) AS mean_days FROM eras GROUP BY 1 ORDER BY 1;

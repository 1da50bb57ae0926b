-- How long do continuous episodes on drugs 93 and 1330 last, allowing a 30-day gap?
WITH marked AS (
  SELECT patient_id, drug_id, start_date, end_date,
         CASE WHEN start_date <= LAG(end_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date) + 30
              THEN 0 ELSE 1 END AS opens
  FROM (SELECT DISTINCT patient_id, drug_id, start_date, start_date + COALESCE(days_supply, 30) AS end_date
        FROM medications WHERE drug_id IN (93, 1330)) m
), numbered AS (
  SELECT *, SUM(opens) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, end_date) AS episode FROM marked
), episodes AS (
  SELECT drug_id, MAX(end_date) - MIN(start_date) AS duration FROM numbered GROUP BY patient_id, drug_id, episode
)
SELECT drug_id, COUNT(*) AS episodes, ROUND(AVG(duration), 1) AS mean_days,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY duration) AS median_days
FROM episodes
GROUP BY drug_id
ORDER BY drug_id;

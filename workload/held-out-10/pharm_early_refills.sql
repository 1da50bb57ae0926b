-- For which drugs is a refill most often more than a week early?
-- weight: 1
WITH fills AS (
  SELECT drug_id, start_date, days_supply, LEAD(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, days_supply) AS next_fill
  FROM medications WHERE drug_id IN (7, 14, 21, 28, 35, 42))
SELECT drug_id, COUNT(next_fill) AS refills, SUM(CASE WHEN next_fill < start_date + days_supply - 7 THEN 1 ELSE 0 END) AS early
FROM fills GROUP BY drug_id ORDER BY drug_id;

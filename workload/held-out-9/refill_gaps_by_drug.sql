-- For four chronic drugs, what is the median time between fills and how many refills come more than 30 days late?
-- weight: 1
WITH days AS (
  SELECT patient_id, drug_id, start_date, MAX(days_supply) AS supply
  FROM medications WHERE drug_id IN (7, 14, 21, 28) GROUP BY patient_id, drug_id, start_date
), gaps AS (
  SELECT drug_id, supply, LEAD(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) - start_date AS gap FROM days
)
SELECT drug_id, COUNT(*) AS refills, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY gap) AS median_gap,
       COUNT(*) FILTER (WHERE gap > supply + 30) AS late
FROM gaps WHERE gap IS NOT NULL GROUP BY drug_id ORDER BY drug_id;

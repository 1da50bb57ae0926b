-- What is the first-year medication possession ratio for four common drugs?
-- weight: 2
WITH f AS (
  SELECT patient_id, drug_id, start_date, COALESCE(days_supply, 30) AS supply,
         MIN(start_date) OVER (PARTITION BY patient_id, drug_id) AS first_fill
  FROM medications WHERE drug_id IN (861, 3335, 1714, 2567)
), mpr AS (
  SELECT patient_id, drug_id, LEAST(1.0, SUM(supply) / 365.0) AS ratio
  FROM f
  WHERE start_date < first_fill + 365 AND first_fill < DATE '2025-01-01'
  GROUP BY patient_id, drug_id
)
SELECT drug_id, COUNT(*) AS patients, ROUND(AVG(ratio), 3) AS mean_mpr, COUNT(*) FILTER (WHERE ratio >= 0.8) AS adherent
FROM mpr
GROUP BY drug_id
ORDER BY drug_id;

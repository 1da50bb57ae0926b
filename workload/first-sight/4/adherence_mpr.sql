-- What share of patients starting drug 3335 reach a first-year possession ratio of 80%, by start year?
WITH fills AS (
  SELECT patient_id, start_date, COALESCE(days_supply, 30) AS supply,
         MIN(start_date) OVER (PARTITION BY patient_id) AS index_date
  FROM medications WHERE drug_id = 3335
), mpr AS (
  SELECT patient_id, index_date, LEAST(1.0, SUM(supply) / 365.0) AS ratio
  FROM fills WHERE start_date < index_date + 365
  GROUP BY patient_id, index_date
)
SELECT EXTRACT(YEAR FROM index_date) AS start_year, COUNT(*) AS n, ROUND(AVG(ratio)::numeric, 3) AS mean_mpr,
       SUM(CASE WHEN ratio >= 0.8 THEN 1 ELSE 0 END) AS adherent
FROM mpr
WHERE index_date BETWEEN '2017-01-01' AND '2024-12-31'
GROUP BY 1
ORDER BY 1;

-- How is the proportion of days covered in the first 180 days of drug 861 distributed?
WITH f AS (
  SELECT patient_id, start_date, MAX(days_supply) AS supply
  FROM medications WHERE drug_id = 861 AND days_supply IS NOT NULL
  GROUP BY patient_id, start_date
), seq AS (
  SELECT f.*, MIN(start_date) OVER (PARTITION BY patient_id) AS t0,
         LEAD(start_date) OVER (PARTITION BY patient_id ORDER BY start_date) AS next_fill
  FROM f
), pdc AS (
  SELECT patient_id, SUM(LEAST(start_date + supply, COALESCE(next_fill, t0 + 180), t0 + 180) - start_date) AS covered
  FROM seq WHERE start_date < t0 + 180 AND t0 <= DATE '2025-06-30'
  GROUP BY patient_id
)
SELECT CASE WHEN covered >= 144 THEN 'high' WHEN covered >= 90 THEN 'medium' ELSE 'low' END AS adherence,
       COUNT(*) AS patients, ROUND(AVG(covered) / 1.8, 1) AS mean_pdc_pct
FROM pdc
GROUP BY 1
ORDER BY 1;

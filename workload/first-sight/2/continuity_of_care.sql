-- Is usual-provider continuity in 2023-2024 associated with ED use in 2025?
-- weight: 2
WITH by_provider AS (
  SELECT patient_id, provider_id, COUNT(*) AS n
  FROM encounters
  WHERE enc_type = 'AV' AND provider_id IS NOT NULL AND admit_date BETWEEN '2023-01-01' AND '2024-12-31'
  GROUP BY patient_id, provider_id
), upc AS (
  SELECT patient_id, 1.0 * MAX(n) / SUM(n) AS upc FROM by_provider GROUP BY patient_id HAVING SUM(n) >= 4
), ed AS (
  SELECT patient_id, COUNT(*) AS visits FROM encounters
  WHERE enc_type = 'ED' AND admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY patient_id
)
SELECT CASE WHEN upc >= 0.75 THEN 'high' WHEN upc >= 0.5 THEN 'medium' ELSE 'low' END AS continuity,
       COUNT(*) AS patients, COUNT(ed.visits) AS with_ed_visit, ROUND(AVG(COALESCE(ed.visits, 0)), 2) AS mean_ed_visits
FROM upc LEFT JOIN ed USING (patient_id)
GROUP BY 1
ORDER BY 1;

-- Medication possession ratio in the first year on drug 7.
-- weight: 1
WITH idx AS (
  SELECT patient_id, MIN(start_date) AS first_fill FROM medications WHERE drug_id = 7 GROUP BY patient_id
), mpr AS (
  SELECT i.patient_id, LEAST(SUM(COALESCE(m.days_supply, 30)), 365) / 365.0 AS mpr
  FROM idx i
  JOIN medications m ON m.patient_id = i.patient_id AND m.drug_id = 7 AND m.start_date < i.first_fill + 365
  WHERE i.first_fill < DATE '2026-01-01'
  GROUP BY i.patient_id
)
SELECT CASE WHEN mpr >= 0.8 THEN 'adherent' WHEN mpr >= 0.2 THEN 'partial' ELSE 'low' END AS adherence,
       COUNT(*) AS patients, AVG(mpr) AS mean_mpr
FROM mpr
GROUP BY 1
ORDER BY 1;

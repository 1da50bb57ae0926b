-- How are statin starters distributed by the days of supply they got in their first year?
-- weight: 1
WITH idx AS (
  SELECT patient_id, MIN(start_date) AS index_date FROM medications WHERE drug_id = 21 GROUP BY patient_id
), cover AS (
  SELECT i.patient_id, SUM(LEAST(COALESCE(m.days_supply, 30), i.index_date + 365 - m.start_date)) AS days
  FROM idx i JOIN medications m ON m.patient_id = i.patient_id AND m.drug_id = 21 AND m.start_date < i.index_date + 365
  WHERE i.index_date < DATE '2026-01-01'
  GROUP BY i.patient_id
)
SELECT CASE WHEN days >= 292 THEN '80% or more' WHEN days >= 73 THEN '20 to 79%' ELSE '0 to 19%' END AS coverage, COUNT(*) AS patients
FROM cover GROUP BY 1 ORDER BY 1;

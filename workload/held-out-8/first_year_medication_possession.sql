-- What is the first-year medication possession ratio for drugs 7, 14 and 21?
-- weight: 1
WITH s AS (SELECT patient_id, drug_id, MIN(start_date) AS d0 FROM medications WHERE drug_id IN (7, 14, 21) GROUP BY 1, 2),
mpr AS (SELECT s.patient_id, s.drug_id, LEAST(SUM(m.days_supply), 365) / 365.0 AS ratio
  FROM s JOIN medications m ON m.patient_id = s.patient_id AND m.drug_id = s.drug_id AND m.start_date < s.d0 + 365
  WHERE s.d0 < DATE '2026-01-01' AND m.days_supply IS NOT NULL GROUP BY 1, 2)
SELECT drug_id, COUNT(*) AS users, ROUND(AVG(ratio), 3) AS mean_mpr, SUM(CASE WHEN ratio >= 0.8 THEN 1 ELSE 0 END) AS adherent
FROM mpr GROUP BY drug_id ORDER BY drug_id;

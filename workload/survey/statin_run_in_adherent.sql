-- How many people had at least 270 days of statin supply in 2024, by drug?
-- weight: 10
SELECT drug_id, COUNT(*) AS n FROM (SELECT patient_id, drug_id FROM (SELECT DISTINCT patient_id, drug_id, start_date, days_supply FROM medications) m
  WHERE drug_id IN (1714, 2951) AND start_date >= '2024-01-01' AND start_date < '2025-01-01' GROUP BY patient_id, drug_id HAVING SUM(COALESCE(days_supply, 30)) >= 270) t GROUP BY drug_id ORDER BY drug_id;

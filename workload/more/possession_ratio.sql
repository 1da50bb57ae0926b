SELECT COUNT(*) FROM (SELECT patient_id FROM medications WHERE drug_id = 14 GROUP BY 1 HAVING COUNT(*) >= 2 AND SUM(days_supply) * 1.0 / NULLIF(MAX(start_date) - MIN(start_date), 0) >= 0.8) t

-- How many patients had a supply of drug 861 on hand on 1 July 2025, by site?
-- weight: 4
SELECT hospital_id, COUNT(DISTINCT patient_id) AS on_drug
FROM medications
WHERE drug_id = 861 AND DATE '2025-07-01' BETWEEN start_date AND start_date + COALESCE(days_supply, 30) - 1
GROUP BY hospital_id
ORDER BY hospital_id;

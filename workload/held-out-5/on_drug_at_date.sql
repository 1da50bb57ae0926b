-- weight: 5
-- How many patients had a supply of each of four drugs on 1 October 2025?
SELECT drug_id, COUNT(DISTINCT patient_id) AS current_users
FROM medications
WHERE drug_id IN (861, 2098, 3335, 477)
  AND start_date <= DATE '2025-10-01' AND start_date + COALESCE(days_supply, 30) > DATE '2025-10-01'
GROUP BY drug_id
ORDER BY drug_id;

-- What were the 25 most dispensed drugs in 2025?
-- weight: 5
SELECT drug_id, COUNT(*) AS fills, COUNT(DISTINCT patient_id) AS patients, ROUND(AVG(days_supply), 1) AS mean_supply
FROM medications
WHERE start_date >= DATE '2025-01-01' AND start_date < DATE '2026-01-01'
GROUP BY drug_id
ORDER BY fills DESC, drug_id
LIMIT 25;

-- Which fifty drugs had the most users in 2026?
-- weight: 2
SELECT drug_id, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills, SUM(days_supply) AS days
FROM medications WHERE start_date >= DATE '2026-01-01' GROUP BY drug_id ORDER BY users DESC, drug_id LIMIT 50;

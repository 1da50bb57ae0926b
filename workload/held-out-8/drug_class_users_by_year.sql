-- How many people filled each of drugs 14, 28 and 56 each year?
-- weight: 3
SELECT drug_id, EXTRACT(YEAR FROM start_date) AS yr, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills, SUM(days_supply) AS days_supplied
FROM medications WHERE drug_id IN (14, 28, 56) GROUP BY 1, 2 ORDER BY 1, 2;

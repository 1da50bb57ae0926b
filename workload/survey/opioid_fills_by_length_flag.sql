-- How many people had an opioid fill of more than a week, in each half of 2024 and 2025?
-- weight: 11
SELECT EXTRACT(YEAR FROM start_date) AS yr, CASE WHEN EXTRACT(MONTH FROM start_date) <= 6 THEN 'H1' ELSE 'H2' END AS half, COUNT(DISTINCT patient_id) AS n
FROM medications WHERE drug_id = 946 AND days_supply > 7 AND start_date BETWEEN '2024-01-01' AND '2025-12-31' GROUP BY yr, half ORDER BY yr, half;

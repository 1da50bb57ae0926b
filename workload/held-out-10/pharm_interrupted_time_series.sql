-- How did the monthly fills of drug 49 and their mean supply change around a warning?
-- weight: 2
SELECT DATE_TRUNC('month', start_date) AS month, COUNT(*) AS fills, COUNT(DISTINCT patient_id) AS patients, ROUND(AVG(days_supply), 1) AS mean_supply
FROM medications WHERE drug_id = 49 AND start_date BETWEEN '2021-01-01' AND '2024-12-31' GROUP BY 1 ORDER BY 1;

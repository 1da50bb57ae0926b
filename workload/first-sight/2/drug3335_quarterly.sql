-- How have fills and days supplied of drug 3335 changed by quarter since 2023?
-- weight: 5
SELECT CAST(DATE_TRUNC('quarter', start_date) AS DATE) AS quarter,
       COUNT(*) AS fills, COUNT(DISTINCT patient_id) AS patients, SUM(days_supply) AS days_supplied
FROM medications
WHERE drug_id = 3335 AND start_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;

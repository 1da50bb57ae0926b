-- How many patients were prescribed a statin (drugs 14, 28, 35) each year?
-- weight: 3
SELECT CAST(EXTRACT(YEAR FROM start_date) AS INTEGER) AS rx_year,
       COUNT(DISTINCT patient_id) AS users,
       COUNT(*) AS prescriptions,
       SUM(days_supply) AS days_supplied
FROM medications
WHERE drug_id IN (14, 28, 35)
GROUP BY 1
ORDER BY 1;

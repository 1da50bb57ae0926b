-- What were the total and mean charges in each care setting in 2025?
-- weight: 3
SELECT enc_type, COUNT(*) AS encounters, COUNT(charge) AS billed,
       SUM(charge) AS total_charges, ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY enc_type
ORDER BY enc_type;

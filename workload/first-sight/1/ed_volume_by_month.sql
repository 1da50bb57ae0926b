-- How many ED visits and distinct ED patients did the network have in each month of 2025?
-- weight: 5
SELECT EXTRACT(MONTH FROM admit_date) AS month, COUNT(*) AS visits, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE enc_type = 'ED' AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;

-- What were the monthly encounter volumes and charges by care setting in 2026?
-- weight: 1
SELECT CAST(DATE_TRUNC('month', admit_date) AS DATE) AS month, enc_type, COUNT(*) AS encounters, SUM(charge) AS charges
FROM encounters WHERE admit_date >= DATE '2026-01-01' AND admit_date < DATE '2027-01-01'
GROUP BY 1, 2 ORDER BY 1, 2;

-- What did group 201 care cost by year and setting since 2022?
-- weight: 5
SELECT EXTRACT(YEAR FROM admit_date) AS yr, enc_type, COUNT(charge) AS billed, SUM(charge) AS total, ROUND(AVG(charge), 2) AS mean
FROM encounters
WHERE dx_group = 201 AND admit_date BETWEEN DATE '2022-01-01' AND DATE '2025-12-31'
GROUP BY EXTRACT(YEAR FROM admit_date), enc_type
ORDER BY yr, enc_type;

-- What were total and mean charges for diagnosis 309 by year and care setting?
SELECT EXTRACT(YEAR FROM admit_date) AS yr, enc_type, COUNT(*) AS encounters,
       SUM(charge) AS total_charge, ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE dx_group = 309 AND charge > 0 AND admit_date BETWEEN '2021-01-01' AND '2025-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;

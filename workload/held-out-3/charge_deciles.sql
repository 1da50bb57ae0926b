-- weight: 1
-- How were 2025 charges spread over deciles of patients?
WITH s AS (SELECT patient_id, SUM(charge) AS total
FROM encounters
WHERE charge > 0 AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY patient_id)
SELECT decile, COUNT(*) AS n, SUM(total) AS charges
FROM (SELECT total, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile
FROM s) t
GROUP BY decile ORDER BY decile;

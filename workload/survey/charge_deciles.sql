-- How are 2024's charges spread over deciles of people?
-- weight: 3
WITH pp AS (SELECT patient_id, SUM(charge) AS total FROM encounters WHERE charge IS NOT NULL AND admit_date BETWEEN '2024-01-01' AND '2024-12-31' GROUP BY patient_id)
SELECT decile, COUNT(*) AS people, SUM(total) AS charges
FROM (SELECT total, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile FROM pp) d GROUP BY decile ORDER BY decile;

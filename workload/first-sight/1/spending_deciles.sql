-- How concentrated were 2024 charges across deciles of patients?
-- weight: 2
WITH spend AS (
    SELECT patient_id, SUM(charge) AS total, COUNT(*) AS visits
    FROM encounters
    WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' AND charge IS NOT NULL
    GROUP BY patient_id
), ranked AS (
    SELECT total, visits, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile FROM spend
)
SELECT decile, COUNT(*) AS patients, ROUND(AVG(visits), 1) AS mean_visits, ROUND(AVG(total), 2) AS mean_charges,
       ROUND(100 * SUM(total) / (SELECT SUM(total) FROM spend), 1) AS pct_of_charges
FROM ranked
GROUP BY decile
ORDER BY decile;

-- How many visits did patients ever on drug 861 make in 2024, among those seen?
-- weight: 5
WITH v AS (
    SELECT patient_id, COUNT(*) AS visits
    FROM encounters
    WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
      AND patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 861)
    GROUP BY patient_id
)
SELECT COUNT(*) AS patients, ROUND(AVG(visits), 1) AS mean_visits,
       PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY visits) AS q1,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY visits) AS median,
       PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY visits) AS q3
FROM v
ORDER BY 1;

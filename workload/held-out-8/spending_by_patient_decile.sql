-- How concentrated were 2025 charges across deciles of patients?
-- weight: 1
WITH t AS (SELECT patient_id, SUM(charge) AS total FROM encounters
  WHERE admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' AND charge IS NOT NULL GROUP BY patient_id),
d AS (SELECT total, NTILE(10) OVER (ORDER BY total, patient_id) AS decile FROM t)
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges, ROUND(AVG(total), 0) AS mean_charges FROM d GROUP BY decile ORDER BY decile;

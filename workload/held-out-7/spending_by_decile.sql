-- How concentrated are 2025 charges across deciles of patients?
-- weight: 1
WITH spend AS (
  SELECT patient_id, SUM(charge) AS total
  FROM encounters
  WHERE admit_date >= DATE '2025-01-01' AND admit_date < DATE '2026-01-01' AND charge IS NOT NULL
  GROUP BY patient_id
), ranked AS (
  SELECT total, NTILE(10) OVER (ORDER BY total) AS decile FROM spend
)
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges,
       ROUND(100 * SUM(total) / SUM(SUM(total)) OVER (), 1) AS pct_of_charges
FROM ranked
GROUP BY decile
ORDER BY decile;

-- weight: 2
-- What share of 2024 charges does each tenth of the patients account for?
WITH spend AS (
  SELECT patient_id, SUM(charge) AS total FROM encounters
  WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' AND charge < 9999999
  GROUP BY patient_id
), ranked AS (
  SELECT total, NTILE(10) OVER (ORDER BY total DESC) AS decile FROM spend
)
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges, ROUND(CAST(100.0 * SUM(total) / SUM(SUM(total)) OVER () AS NUMERIC(24, 10)), 1) AS pct_of_charges
FROM ranked
GROUP BY decile
ORDER BY decile;

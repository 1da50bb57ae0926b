-- What share of 2024 charges does each decile of patients account for?
WITH spend AS (
  SELECT patient_id, SUM(charge) AS total FROM encounters
  WHERE admit_date BETWEEN '2024-01-01' AND '2024-12-31' AND charge IS NOT NULL
  GROUP BY patient_id
), d AS (SELECT total, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile FROM spend)
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges,
       ROUND(100 * SUM(total) / (SELECT SUM(total) FROM spend), 2) AS pct_of_charges
FROM d
GROUP BY decile
ORDER BY decile;

-- What share of 2025 charges does each decile of patients account for?
-- weight: 1
WITH spend AS (
    SELECT patient_id, SUM(charge) AS total
    FROM encounters
    WHERE admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' AND charge IS NOT NULL
    GROUP BY patient_id
), ranked AS (
    SELECT total, NTILE(10) OVER (ORDER BY total DESC, patient_id) AS decile FROM spend
)
SELECT decile, COUNT(*) AS patients, SUM(total) AS charges,
       ROUND(100.0 * SUM(total) / SUM(SUM(total)) OVER (), 2) AS share_pct
FROM ranked
GROUP BY decile
ORDER BY decile;

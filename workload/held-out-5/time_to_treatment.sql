-- weight: 2
-- Median days from first group 520 diagnosis to treatment within a year, by year of diagnosis.
WITH dx AS (
  SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 520 GROUP BY patient_id
), tx AS (
  SELECT dx.patient_id, dx.dx_date, MIN(m.start_date) - dx.dx_date AS wait_days
  FROM dx
  LEFT JOIN medications m ON m.patient_id = dx.patient_id AND m.drug_id IN (1714, 2951)
                         AND m.start_date BETWEEN dx.dx_date AND dx.dx_date + 365
  WHERE dx.dx_date BETWEEN DATE '2018-01-01' AND DATE '2024-12-31'
  GROUP BY dx.patient_id, dx.dx_date
)
SELECT EXTRACT(YEAR FROM dx_date) AS dx_year, COUNT(*) AS diagnosed, COUNT(wait_days) AS treated,
       ROUND(CAST(PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY wait_days) AS NUMERIC(24, 10)), 1) AS median_days
FROM tx
GROUP BY 1
ORDER BY 1;

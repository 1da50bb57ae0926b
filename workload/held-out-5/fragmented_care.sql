-- weight: 2
-- Use of care by group 309 patients in 2023-2025, by the number of hospitals they went to.
WITH pt AS (
  SELECT patient_id, COUNT(DISTINCT hospital_id) AS sites, COUNT(*) AS visits,
         SUM(CASE WHEN enc_type = 'IP' THEN COALESCE(length_of_stay, 0) ELSE 0 END) AS bed_days
  FROM encounters
  WHERE admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
  HAVING SUM(CASE WHEN dx_group = 309 THEN 1 ELSE 0 END) > 0
)
SELECT LEAST(sites, 4) AS hospitals_used, COUNT(*) AS patients, ROUND(CAST(AVG(visits) AS NUMERIC(24, 10)), 1) AS mean_visits, ROUND(CAST(AVG(bed_days) AS NUMERIC(24, 10)), 2) AS mean_bed_days
FROM pt
GROUP BY 1
ORDER BY 1;

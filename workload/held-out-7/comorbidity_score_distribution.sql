-- Distribution of a weighted comorbidity score from 2024-2025 diagnoses.
-- weight: 1
WITH flags AS (
  SELECT patient_id,
         MAX(CASE WHEN dx_group IN (2, 3) THEN 1 ELSE 0 END) AS diabetes,
         MAX(CASE WHEN dx_group = 8 THEN 1 ELSE 0 END) AS chf,
         MAX(CASE WHEN dx_group BETWEEN 14 AND 17 THEN 1 ELSE 0 END) AS copd,
         MAX(CASE WHEN dx_group IN (31, 32) THEN 1 ELSE 0 END) AS renal,
         MAX(CASE WHEN dx_group BETWEEN 50 AND 75 THEN 1 ELSE 0 END) AS cancer
  FROM encounters
  WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
  GROUP BY patient_id
)
SELECT LEAST(diabetes + chf + copd + 2 * renal + 2 * cancer, 5) AS score, COUNT(*) AS patients
FROM flags
GROUP BY 1
ORDER BY 1;

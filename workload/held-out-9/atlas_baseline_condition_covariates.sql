-- What are the 25 most common conditions in the year before a first metformin fill?
-- weight: 1
WITH cohort AS (
  SELECT patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 14 GROUP BY patient_id
)
SELECT covariate_id, COUNT(*) AS sum_value, ROUND(1.0 * COUNT(*) / (SELECT COUNT(*) FROM cohort), 4) AS average_value
FROM (SELECT DISTINCT c.subject_id, CAST(e.dx_group AS BIGINT) * 1000 + 102 AS covariate_id
      FROM cohort c INNER JOIN encounters e ON e.patient_id = c.subject_id
      WHERE e.admit_date >= c.cohort_start_date - 365 AND e.admit_date <= c.cohort_start_date) raw_data
GROUP BY covariate_id
ORDER BY sum_value DESC, covariate_id
LIMIT 25;

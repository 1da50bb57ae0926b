-- weight: 2
-- The 30 commonest conditions in the year before starting drug 1799.
WITH cohort AS (
  SELECT patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 1799 GROUP BY patient_id
)
SELECT CAST(dx_group AS BIGINT) * 1000 + 102 AS covariate_id, COUNT(*) AS sum_value,
       ROUND(CAST(COUNT(*) / (1.0 * (SELECT COUNT(*) FROM cohort)) AS NUMERIC(24, 10)), 4) AS average_value
FROM (SELECT DISTINCT c.subject_id, co.dx_group
      FROM cohort c INNER JOIN encounters co ON c.subject_id = co.patient_id
      WHERE co.admit_date <= c.cohort_start_date AND co.admit_date >= c.cohort_start_date - 365) by_row_id
GROUP BY dx_group
ORDER BY sum_value DESC, covariate_id
LIMIT 30;

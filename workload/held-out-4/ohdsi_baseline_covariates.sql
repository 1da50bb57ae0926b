-- weight: 1
-- Which 25 diagnoses are commonest in the year before starting drug 861 or 2098, in each cohort?
WITH cohort AS (
  SELECT drug_id AS cohort_definition_id, patient_id AS subject_id, MIN(start_date) AS cohort_start_date
  FROM medications WHERE drug_id IN (861, 2098) GROUP BY 1, 2),
features AS (
  SELECT DISTINCT c.cohort_definition_id, c.subject_id, e.dx_group AS covariate_id
  FROM cohort c INNER JOIN encounters e ON e.patient_id = c.subject_id
  WHERE e.admit_date >= c.cohort_start_date - INTERVAL '365 days' AND e.admit_date <= c.cohort_start_date)
SELECT covariate_id, SUM(CASE WHEN cohort_definition_id = 861 THEN 1 ELSE 0 END) AS target_count,
       SUM(CASE WHEN cohort_definition_id = 2098 THEN 1 ELSE 0 END) AS comparator_count
FROM features GROUP BY covariate_id ORDER BY COUNT(*) DESC, covariate_id LIMIT 25;

-- Which conditions and drugs are commonest in three windows round a first sepsis?
-- weight: 1
WITH cohort AS (SELECT patient_id AS subject_id, MIN(admit_date) AS cohort_start_date FROM encounters WHERE dx_group = 186 GROUP BY patient_id),
time_period AS (SELECT 1 AS time_id, -365 AS start_day, -31 AS end_day UNION ALL SELECT 2, -30, -1 UNION ALL SELECT 3, 1, 30),
facts AS (SELECT patient_id, admit_date AS d, CAST(dx_group AS BIGINT) * 1000 + 102 AS covariate_id FROM encounters UNION ALL SELECT patient_id, start_date, CAST(drug_id AS BIGINT) * 1000 + 302 FROM medications)
SELECT time_id, covariate_id, COUNT(*) AS sum_value FROM (
  SELECT DISTINCT c.subject_id, t.time_id, f.covariate_id FROM cohort c INNER JOIN facts f ON f.patient_id = c.subject_id
  INNER JOIN time_period t ON f.d >= c.cohort_start_date + t.start_day AND f.d <= c.cohort_start_date + t.end_day) by_row_id
GROUP BY time_id, covariate_id ORDER BY sum_value DESC, time_id, covariate_id LIMIT 50;

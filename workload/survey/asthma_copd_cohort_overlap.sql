-- How many people are in the asthma cohort only, the COPD cohort only, and both?
-- weight: 10
WITH cohort AS (SELECT DISTINCT 1 AS cohort_definition_id, patient_id AS subject_id FROM encounters WHERE dx_group = 201 UNION ALL SELECT DISTINCT 2, patient_id FROM encounters WHERE dx_group = 196)
SELECT SUM(CASE WHEN c.subject_id IS NULL THEN 1 ELSE 0 END) AS t_only, SUM(CASE WHEN t.subject_id IS NULL THEN 1 ELSE 0 END) AS c_only,
       SUM(CASE WHEN t.subject_id = c.subject_id THEN 1 ELSE 0 END) AS both_cohorts, COUNT(COALESCE(t.subject_id, c.subject_id)) AS either
FROM (SELECT subject_id FROM cohort WHERE cohort_definition_id = 1) t FULL JOIN (SELECT subject_id FROM cohort WHERE cohort_definition_id = 2) c ON t.subject_id = c.subject_id;

-- How many entries and subjects do the target, comparator and outcome cohorts have?
-- weight: 10
WITH cohort AS (
  SELECT 1 AS cohort_definition_id, patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 861 GROUP BY patient_id
  UNION ALL SELECT 2, patient_id, MIN(start_date) FROM medications WHERE drug_id = 2098 GROUP BY patient_id
  UNION ALL SELECT DISTINCT 3, patient_id, admit_date FROM encounters WHERE dx_group = 299 AND enc_type IN ('IP', 'ED'))
SELECT cohort_definition_id, COUNT(*) AS cohort_entries, COUNT(DISTINCT subject_id) AS cohort_subjects FROM cohort WHERE cohort_start_date >= DATE '2016-01-01' GROUP BY cohort_definition_id ORDER BY 1;

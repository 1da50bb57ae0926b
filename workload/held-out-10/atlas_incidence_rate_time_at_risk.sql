-- What are the cases of group 15 and the days at risk in the year after starting drug 14 (ATLAS)?
-- weight: 2
WITH target AS (SELECT patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 14 GROUP BY patient_id),
outcome AS (SELECT patient_id AS subject_id, MIN(admit_date) AS cohort_start_date FROM encounters WHERE dx_group = 15 GROUP BY patient_id),
op AS (SELECT patient_id AS person_id, MAX(admit_date) AS observation_period_end_date FROM encounters GROUP BY patient_id),
tar AS (
  SELECT t.subject_id, t.cohort_start_date AS s, LEAST(t.cohort_start_date + 365, op.observation_period_end_date) AS e, o.cohort_start_date AS o
  FROM target t JOIN op ON op.person_id = t.subject_id LEFT JOIN outcome o ON o.subject_id = t.subject_id
  WHERE (o.cohort_start_date IS NULL OR o.cohort_start_date > t.cohort_start_date) AND op.observation_period_end_date > t.cohort_start_date)
SELECT COUNT(subject_id) AS person_count, SUM(CASE WHEN o <= e THEN o - s ELSE e - s END) AS time_at_risk, SUM(CASE WHEN o <= e THEN 1 ELSE 0 END) AS cases FROM tar;

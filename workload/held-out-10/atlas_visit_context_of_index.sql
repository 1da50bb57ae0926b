-- In which settings were members of a cohort seen before, at and after their index date (CohortDiagnostics)?
-- weight: 1
WITH cohort AS (SELECT patient_id AS subject_id, MIN(admit_date) AS cohort_start_date FROM encounters WHERE dx_code LIKE 'N13%' GROUP BY patient_id)
SELECT v.enc_type AS visit_concept,
       CASE WHEN v.admit_date < c.cohort_start_date THEN 'Before' WHEN v.admit_date = c.cohort_start_date THEN 'On visit start' ELSE 'After' END AS visit_context,
       COUNT(DISTINCT c.subject_id) AS subjects
FROM cohort c INNER JOIN encounters v ON c.subject_id = v.patient_id
 AND v.admit_date >= c.cohort_start_date - 30 * INTERVAL '1 day' AND v.admit_date <= c.cohort_start_date + 30 * INTERVAL '1 day'
GROUP BY 1, 2 ORDER BY 1, 2;

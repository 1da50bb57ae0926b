-- weight: 2
-- People entering a group 407 cohort each year, at the earliest diagnosis confirmed by another 31 to 365 days later.
WITH qualified_events AS (
  SELECT DISTINCT patient_id AS person_id, admit_date AS start_date FROM encounters WHERE dx_group IN (407)
), inclusion_0 AS (
  SELECT P.person_id, P.start_date
  FROM qualified_events P
  JOIN encounters A ON A.patient_id = P.person_id AND A.dx_group IN (407)
   AND A.admit_date >= (P.start_date + 31 * INTERVAL '1 day') AND A.admit_date <= (P.start_date + 365 * INTERVAL '1 day')
  GROUP BY P.person_id, P.start_date
  HAVING COUNT(A.encounter_id) >= 1
), included_events AS (
  SELECT person_id, start_date, ROW_NUMBER() OVER (PARTITION BY person_id ORDER BY start_date ASC) AS ordinal FROM inclusion_0
)
SELECT EXTRACT(YEAR FROM start_date) AS index_year, COUNT(*) AS cohort_subjects
FROM included_events
WHERE ordinal = 1
GROUP BY 1
ORDER BY 1;

-- ATLAS cohort: first exposure to drug 21 or 35 in adults with group 3 or 5 in the year before and no earlier group 30.
-- weight: 1
WITH primary_events AS (
  SELECT P.person_id, P.start_date
  FROM (
    SELECT E.person_id, E.start_date,
           row_number() OVER (PARTITION BY E.person_id ORDER BY E.start_date ASC) AS ordinal
    FROM (SELECT de.patient_id AS person_id, de.start_date FROM medications de WHERE de.drug_id IN (21, 35)) E
  ) P
  WHERE P.ordinal = 1
), inclusion AS (
  SELECT 0 AS index_id, pe.person_id
  FROM primary_events pe
  JOIN encounters A ON A.patient_id = pe.person_id AND A.dx_group IN (3, 5)
   AND A.admit_date >= (pe.start_date + -365 * INTERVAL '1 day') AND A.admit_date <= (pe.start_date + 0 * INTERVAL '1 day')
  GROUP BY pe.person_id HAVING COUNT(A.encounter_id) >= 1
  UNION ALL
  SELECT 1 AS index_id, pe.person_id
  FROM primary_events pe
  LEFT JOIN encounters A ON A.patient_id = pe.person_id AND A.dx_group IN (30) AND A.admit_date <= pe.start_date
  GROUP BY pe.person_id HAVING COUNT(A.encounter_id) = 0
  UNION ALL
  SELECT 2 AS index_id, pe.person_id
  FROM primary_events pe
  JOIN patients P ON P.patient_id = pe.person_id
  WHERE EXTRACT(YEAR FROM pe.start_date) - P.birth_year >= 18
  GROUP BY pe.person_id
)
SELECT COUNT(*) AS person_count
FROM (SELECT person_id FROM inclusion GROUP BY person_id HAVING COUNT(index_id) = 3) G;

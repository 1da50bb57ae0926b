-- weight: 5
-- How many people were adults at their first diagnosis 196 or 407?
WITH codesets AS (SELECT 0 AS codeset_id, 196 AS concept_id UNION ALL SELECT 0, 407),
primary_events AS (
  SELECT E.person_id, E.start_date FROM (
    SELECT co.patient_id AS person_id, co.admit_date AS start_date,
           ROW_NUMBER() OVER (PARTITION BY co.patient_id ORDER BY co.admit_date, co.encounter_id) AS ordinal
    FROM encounters co JOIN codesets cs ON (co.dx_group = cs.concept_id AND cs.codeset_id = 0)) E
  WHERE E.ordinal = 1)
SELECT COUNT(DISTINCT pe.person_id) AS person_count
FROM primary_events pe JOIN patients P ON P.patient_id = pe.person_id
WHERE EXTRACT(YEAR FROM pe.start_date) - P.birth_year >= 18;

-- How many adult first users of drug 7 had a year of prior observation and a diagnosis in the prior 180 days (ATLAS)?
-- weight: 2
WITH primary_events AS (
  SELECT P.person_id, P.start_date FROM (
    SELECT de.patient_id AS person_id, de.start_date,
           ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date ASC) AS ordinal
    FROM medications de JOIN (SELECT 7 AS concept_id) cs ON de.drug_id = cs.concept_id) P
  JOIN (SELECT patient_id, MIN(admit_date) AS op_start, MAX(admit_date) AS op_end FROM encounters GROUP BY patient_id) OP
    ON P.person_id = OP.patient_id AND P.start_date >= OP.op_start AND P.start_date <= OP.op_end
  WHERE P.ordinal = 1 AND OP.op_start + 365 * INTERVAL '1 day' <= P.start_date),
inclusion_0 AS (
  SELECT pe.person_id FROM primary_events pe JOIN encounters A ON A.patient_id = pe.person_id AND A.dx_group = 1
   AND A.admit_date >= pe.start_date - 180 * INTERVAL '1 day' AND A.admit_date <= pe.start_date
  GROUP BY pe.person_id HAVING COUNT(A.encounter_id) >= 1)
SELECT COUNT(DISTINCT pe.person_id) AS person_count
FROM primary_events pe JOIN inclusion_0 i ON i.person_id = pe.person_id JOIN patients p ON p.patient_id = pe.person_id
WHERE EXTRACT(YEAR FROM pe.start_date) - p.birth_year >= 18;

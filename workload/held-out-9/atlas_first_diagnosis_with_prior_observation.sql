-- How many people enter the cohort at their first diabetes diagnosis with 365 days of prior observation and an age of at least 18?
-- weight: 2
WITH observation_period AS (
  SELECT patient_id AS person_id, MIN(admit_date) AS op_start_date, MAX(admit_date) AS op_end_date FROM encounters GROUP BY patient_id
), primary_events AS (
  SELECT E.person_id, E.start_date
  FROM (SELECT C.patient_id AS person_id, C.admit_date AS start_date,
               ROW_NUMBER() OVER (PARTITION BY C.patient_id ORDER BY C.admit_date, C.encounter_id) AS ordinal
        FROM encounters C WHERE C.dx_group IN (2)) E
  JOIN observation_period OP ON E.person_id = OP.person_id AND E.start_date >= OP.op_start_date AND E.start_date <= OP.op_end_date
  WHERE E.ordinal = 1 AND (OP.op_start_date + 365 * INTERVAL '1 day') <= E.start_date
)
SELECT COUNT(DISTINCT pe.person_id) AS person_count
FROM primary_events pe
JOIN patients P ON P.patient_id = pe.person_id
WHERE EXTRACT(YEAR FROM pe.start_date) - P.birth_year >= 18;

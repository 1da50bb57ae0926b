-- How many adults enter an ATLAS cohort of first ACE inhibitor use (drug 7) with a year's observation and prior hypertension, by year?
-- weight: 1
WITH codesets AS (
  SELECT 0 AS codeset_id, 7 AS concept_id
  UNION ALL SELECT 1 AS codeset_id, 1 AS concept_id
), observation_period AS (
  SELECT patient_id AS person_id, MIN(admit_date) AS op_start_date, MAX(admit_date) AS op_end_date
  FROM encounters GROUP BY patient_id
), primary_events AS (
  SELECT P.ordinal AS event_id, P.person_id, P.start_date, OP.op_start_date, OP.op_end_date
  FROM (
    SELECT E.person_id, E.start_date,
           ROW_NUMBER() OVER (PARTITION BY E.person_id ORDER BY E.start_date ASC) AS ordinal
    FROM (
      SELECT de.patient_id AS person_id, de.start_date
      FROM medications de
      JOIN codesets cs ON (de.drug_id = cs.concept_id AND cs.codeset_id = 0)
    ) E
  ) P
  JOIN observation_period OP ON P.person_id = OP.person_id
   AND P.start_date >= OP.op_start_date AND P.start_date <= OP.op_end_date
  WHERE (OP.op_start_date + 365 * INTERVAL '1 day') <= P.start_date AND P.ordinal = 1
), criteria AS (
  SELECT 0 AS index_id, p.person_id, p.event_id
  FROM primary_events p
  JOIN (
    SELECT co.patient_id AS person_id, co.admit_date AS start_date
    FROM encounters co JOIN codesets cs ON (co.dx_group = cs.concept_id AND cs.codeset_id = 1)
  ) A ON A.person_id = p.person_id
     AND A.start_date >= (p.start_date + -365 * INTERVAL '1 day') AND A.start_date <= p.start_date
  GROUP BY p.person_id, p.event_id
  HAVING COUNT(A.start_date) >= 1
  UNION ALL
  SELECT 1 AS index_id, e.person_id, e.event_id
  FROM primary_events e JOIN patients pt ON pt.patient_id = e.person_id
  WHERE EXTRACT(YEAR FROM e.start_date) - pt.birth_year >= 18
  GROUP BY e.person_id, e.event_id
), included_events AS (
  SELECT E.person_id, E.start_date, E.op_end_date
  FROM primary_events E
  INNER JOIN criteria CQ ON E.person_id = CQ.person_id AND E.event_id = CQ.event_id
  GROUP BY E.person_id, E.start_date, E.op_end_date
  HAVING COUNT(CQ.index_id) = 2
)
SELECT CAST(EXTRACT(YEAR FROM start_date) AS INTEGER) AS index_year,
       COUNT(DISTINCT person_id) AS person_count,
       AVG(op_end_date - start_date) AS mean_days_in_cohort
FROM included_events
GROUP BY 1
ORDER BY 1;

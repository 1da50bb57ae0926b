-- How many first users of an ACE inhibitor have 365 days of earlier observation?
-- weight: 10
WITH observation_period AS (
  SELECT patient_id AS person_id, MIN(admit_date) AS op_start_date, MAX(admit_date) AS op_end_date FROM encounters GROUP BY patient_id
), primary_events AS (
  SELECT E.person_id, E.start_date, OP.op_start_date, OP.op_end_date
  FROM (SELECT de.patient_id AS person_id, de.start_date, ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date ASC) AS ordinal
        FROM medications de WHERE de.drug_id IN (861)) E
  JOIN observation_period OP ON E.person_id = OP.person_id AND E.start_date >= OP.op_start_date AND E.start_date <= OP.op_end_date
  WHERE E.ordinal = 1 AND (OP.op_start_date + 365 * INTERVAL '1 day') <= E.start_date
)
SELECT COUNT(*) AS person_count FROM primary_events;

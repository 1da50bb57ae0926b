-- weight: 5
-- How many people have 365 days of observation before their first group 83 diagnosis?
WITH observation_period AS (
  SELECT patient_id AS person_id, MIN(admit_date) AS op_start_date FROM encounters GROUP BY patient_id
), primary_events AS (
  SELECT patient_id AS person_id, MIN(admit_date) AS start_date FROM encounters WHERE dx_group = 83 GROUP BY patient_id
)
SELECT COUNT(*) AS person_count
FROM primary_events E
JOIN observation_period OP ON E.person_id = OP.person_id
WHERE (OP.op_start_date + 365 * INTERVAL '1 day') <= E.start_date;

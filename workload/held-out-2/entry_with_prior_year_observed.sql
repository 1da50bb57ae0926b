-- Cohort count: first group 93 diagnosis with at least 365 days of earlier observation.
-- weight: 4
WITH observation_period AS (
    SELECT patient_id, MIN(admit_date) AS op_start, MAX(admit_date) AS op_end FROM encounters GROUP BY patient_id
), entry AS (
    SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 93 GROUP BY patient_id
)
SELECT COUNT(*) AS person_count
FROM entry e JOIN observation_period op ON op.patient_id = e.patient_id
WHERE op.op_start + INTERVAL '365 days' <= e.index_date AND e.index_date <= op.op_end;

-- How many people's first diabetes code comes at least 180 days before any infarction?
-- weight: 10
WITH event_1 AS (SELECT patient_id AS patient_num, MIN(admit_date) AS temporal_start_date FROM encounters WHERE dx_code LIKE 'O66%' GROUP BY patient_id),
event_2 AS (SELECT patient_id AS patient_num, admit_date AS temporal_start_date FROM encounters WHERE dx_code LIKE 'O26%' AND patient_id IN (SELECT patient_num FROM event_1))
SELECT COUNT(DISTINCT patient_num) AS patient_num_count FROM event_2 t
WHERE EXISTS (SELECT 1 FROM event_1 m WHERE m.patient_num = t.patient_num AND (m.temporal_start_date + CAST('180 days' AS INTERVAL)) <= t.temporal_start_date);

-- weight: 4
-- How many patients first had diagnosis 98 at least 30 days before they first had 309?
WITH event1 AS (SELECT patient_id, MIN(admit_date) AS temporal_start FROM encounters WHERE dx_group = 98 GROUP BY patient_id),
event2 AS (SELECT patient_id, MIN(admit_date) AS temporal_start FROM encounters WHERE dx_group = 309 GROUP BY patient_id)
SELECT COUNT(DISTINCT a.patient_id) AS patient_num_count FROM event1 a, event2 b
WHERE a.patient_id = b.patient_id AND a.temporal_start + INTERVAL '30 days' <= b.temporal_start;

-- weight: 4
-- How many people have 365 days of history before their first diagnosis 304?
WITH op AS (SELECT patient_id, MIN(admit_date) AS op_start
FROM encounters
GROUP BY patient_id),
pe AS (SELECT patient_id, MIN(admit_date) AS start_date
FROM encounters
WHERE dx_group = 304
GROUP BY patient_id)
SELECT COUNT(*) AS person_count
FROM pe JOIN op ON pe.patient_id = op.patient_id
WHERE (op.op_start + 365 * INTERVAL '1 day') <= pe.start_date;

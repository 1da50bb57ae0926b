-- How many people had depression in the year after a delivery, and never before it?
-- weight: 12
WITH del AS (SELECT patient_id, MIN(admit_date) AS dt FROM encounters WHERE dx_group = 289 GROUP BY patient_id),
dep AS (SELECT patient_id, MIN(admit_date) AS dt FROM encounters WHERE dx_group = 412 GROUP BY patient_id)
SELECT COUNT(1) FROM del, dep WHERE del.patient_id = dep.patient_id AND dep.dt > del.dt AND dep.dt <= del.dt + INTERVAL '1 year';

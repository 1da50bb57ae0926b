-- How many people were first diagnosed with breast cancer five or more years ago and have no death
-- on record?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS dx FROM encounters WHERE dx_group = 397 GROUP BY patient_id) c
WHERE dx + INTERVAL '5 years' <= DATE '2025-12-31' AND (SELECT MAX(death_date) FROM patients p WHERE p.patient_id = c.patient_id) IS NULL;

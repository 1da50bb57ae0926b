-- How many people's first epilepsy code came 8 days to two years after a stroke?
-- weight: 11
SELECT COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS onset FROM encounters WHERE dx_group = 294 GROUP BY patient_id) ep
WHERE EXISTS (SELECT 1 FROM encounters s WHERE s.patient_id = ep.patient_id AND s.dx_group = 510 AND ep.onset BETWEEN s.admit_date + 8 AND s.admit_date + INTERVAL '24 months');

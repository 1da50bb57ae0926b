-- How many people have had an infarction and a stroke, the later of the two since 2021?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 299 GROUP BY 1) mi
JOIN (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 510 GROUP BY 1) cva ON cva.patient_id = mi.patient_id WHERE GREATEST(mi.d, cva.d) >= '2021-01-01';

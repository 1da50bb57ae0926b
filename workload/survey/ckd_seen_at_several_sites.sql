-- How many people with kidney disease were seen for it at more than one hospital?
-- weight: 10
SELECT COUNT(*) AS n FROM (SELECT patient_id FROM encounters WHERE dx_group = 407 GROUP BY patient_id HAVING COUNT(DISTINCT hospital_id) > 1) s;

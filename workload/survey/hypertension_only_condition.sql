-- How many people have hypertension and no other diagnosis at all?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY patient_id HAVING COUNT(*) = SUM(CASE WHEN dx_group = 98 THEN 1 ELSE 0 END)) t;

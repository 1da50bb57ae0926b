-- How many people have diabetes, leaving out tokens with more than 500 visits?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 309 AND patient_id NOT IN (SELECT patient_id FROM encounters GROUP BY patient_id HAVING COUNT(*) > 500);

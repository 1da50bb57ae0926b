-- How many remain at each step: diabetes, adult, on metformin, no kidney disease?
-- weight: 10
WITH s1 AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 309),
s2 AS (SELECT patient_id FROM s1 WHERE patient_id IN (SELECT patient_id FROM patients WHERE birth_year <= 2007)),
s3 AS (SELECT patient_id FROM s2 WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 3335)),
s4 AS (SELECT patient_id FROM s3 WHERE patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group = 407))
SELECT 1 AS step, 'diabetes' AS criterion, COUNT(*) AS n FROM s1
UNION ALL SELECT 2, 'adult', COUNT(*) FROM s2
UNION ALL SELECT 3, 'metformin', COUNT(*) FROM s3
UNION ALL SELECT 4, 'no kidney disease', COUNT(*) FROM s4
ORDER BY step;

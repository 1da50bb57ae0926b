-- Attrition: how many patients remain after each criterion (diagnosis 309, adult, treated, no earlier admission)?
WITH s1 AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 309 GROUP BY patient_id),
s2 AS (SELECT * FROM s1 WHERE EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = s1.patient_id AND EXTRACT(YEAR FROM s1.d) - p.birth_year >= 18)),
s3 AS (SELECT * FROM s2 WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = s2.patient_id AND m.drug_id IN (3335, 477) AND m.start_date >= s2.d)),
s4 AS (SELECT * FROM s3 WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = s3.patient_id AND e.enc_type = 'IP' AND e.admit_date < s3.d))
SELECT '1 diagnosed' AS step, COUNT(*) AS n FROM s1
UNION ALL SELECT '2 adult', COUNT(*) FROM s2
UNION ALL SELECT '3 treated', COUNT(*) FROM s3
UNION ALL SELECT '4 no earlier admission', COUNT(*) FROM s4
ORDER BY step;

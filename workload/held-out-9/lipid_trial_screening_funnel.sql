-- How many patients remain after each criterion of the lipid trial protocol?
-- weight: 3
WITH s1 AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group IN (3, 11) AND admit_date >= DATE '2022-01-01'),
s2 AS (SELECT DISTINCT s1.patient_id FROM s1 JOIN patients p USING (patient_id) WHERE p.birth_year BETWEEN 1946 AND 1996 AND p.death_date IS NULL),
s3 AS (SELECT patient_id FROM s2 WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (21, 77))),
s4 AS (SELECT patient_id FROM s3 WHERE patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group IN (50, 51) AND admit_date >= DATE '2024-01-01'))
SELECT '1 diagnosis' AS step, COUNT(*) AS n FROM s1
UNION ALL SELECT '2 alive and 30 to 80', COUNT(*) FROM s2
UNION ALL SELECT '3 on a statin', COUNT(*) FROM s3
UNION ALL SELECT '4 no liver disease', COUNT(*) FROM s4
ORDER BY step;

-- How many patients remain after each eligibility step of a group 8 trial?
-- weight: 2
WITH s1 AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 8 AND admit_date >= DATE '2022-01-01'),
s2 AS (SELECT DISTINCT s1.patient_id FROM s1 JOIN patients p ON p.patient_id = s1.patient_id
       WHERE p.birth_year BETWEEN 1946 AND 2008 AND p.death_date IS NULL),
s3 AS (SELECT patient_id FROM s2 WHERE patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group IN (11, 12, 40))),
s4 AS (SELECT patient_id FROM s3 WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 56))
SELECT '1 diagnosed' AS step, COUNT(*) AS n FROM s1
UNION ALL SELECT '2 living, aged 18-80', COUNT(*) FROM s2
UNION ALL SELECT '3 no exclusions', COUNT(*) FROM s3
UNION ALL SELECT '4 on background therapy', COUNT(*) FROM s4
ORDER BY step;

-- weight: 5
-- How many patients with diagnosis 309 remain after the age and drug criteria?
WITH dx AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 309 AND admit_date >= DATE '2020-01-01'),
adult AS (SELECT DISTINCT d.patient_id FROM dx d JOIN patients p ON p.patient_id = d.patient_id WHERE p.birth_year BETWEEN 1945 AND 2007),
naive AS (SELECT patient_id FROM adult EXCEPT SELECT patient_id FROM medications WHERE drug_id = 3335)
SELECT 1 AS step, COUNT(*) AS n FROM dx
UNION ALL SELECT 2, COUNT(*) FROM adult
UNION ALL SELECT 3, COUNT(*) FROM naive
ORDER BY step;

-- weight: 4
-- How many patients with diagnosis 201 remain after each criterion: adult, treated, no diagnosis 515?
WITH c AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 201
GROUP BY patient_id),
f AS (SELECT EXISTS (SELECT 1
FROM patients p
WHERE p.patient_id = c.patient_id AND EXTRACT(YEAR FROM c.d) - p.birth_year >= 18) AS adult,
EXISTS (SELECT 1
FROM medications m
WHERE m.patient_id = c.patient_id AND m.drug_id IN (93, 1330) AND m.start_date >= c.d) AS treated,
EXISTS (SELECT 1
FROM encounters x
WHERE x.patient_id = c.patient_id AND x.dx_group = 515) AS barred
FROM c)
SELECT COUNT(*) AS diagnosed, SUM(CASE WHEN adult THEN 1 ELSE 0 END) AS adults, SUM(CASE WHEN adult AND treated THEN 1 ELSE 0 END) AS treated_adults, SUM(CASE WHEN adult AND treated AND NOT barred THEN 1 ELSE 0 END) AS eligible
FROM f;

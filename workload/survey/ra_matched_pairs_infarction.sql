-- Match people with rheumatoid arthritis one to one on sex and birth year, and compare infarctions.
-- weight: 1
WITH p AS (SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS yob FROM patients GROUP BY patient_id),
f AS (SELECT patient_id, MAX(CASE WHEN dx_group = 83 THEN 1 ELSE 0 END) AS ra, MAX(CASE WHEN dx_group = 299 THEN 1 ELSE 0 END) AS mi FROM encounters GROUP BY patient_id),
r AS (SELECT sex, yob, ra, mi, ROW_NUMBER() OVER (PARTITION BY sex, yob, ra ORDER BY p.patient_id) AS k FROM p JOIN f ON f.patient_id = p.patient_id)
SELECT a.mi AS case_mi, b.mi AS control_mi, COUNT(*) AS pairs FROM r a JOIN r b ON a.sex = b.sex AND a.yob = b.yob AND a.k = b.k WHERE a.ra = 1 AND b.ra = 0 GROUP BY 1, 2 ORDER BY 1, 2;

-- weight: 1
-- In pairs matched on sex and birth year, how does earlier use of drug 3335 differ between new 2024 cases of diagnosis 520 and controls?
WITH p AS (SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS yob
FROM patients
GROUP BY patient_id),
s AS (SELECT patient_id, MAX(CASE WHEN dx_group = 520 THEN 1 ELSE 0 END) AS is_case
FROM encounters
WHERE admit_date < DATE '2025-01-01'
GROUP BY patient_id
HAVING MAX(admit_date) >= DATE '2024-01-01' AND SUM(CASE WHEN dx_group = 520 AND admit_date < DATE '2024-01-01' THEN 1 ELSE 0 END) = 0),
x AS (SELECT DISTINCT patient_id
FROM medications
WHERE drug_id = 3335 AND start_date < DATE '2024-01-01'),
r AS (SELECT sex, yob, is_case, CASE WHEN x.patient_id IS NULL THEN 0 ELSE 1 END AS exposed, ROW_NUMBER() OVER (PARTITION BY sex, yob, is_case ORDER BY p.patient_id) AS rn
FROM p JOIN s ON s.patient_id = p.patient_id
LEFT JOIN x ON x.patient_id = p.patient_id)
SELECT a.exposed AS case_exposed, b.exposed AS control_exposed, COUNT(*) AS pairs
FROM r a JOIN r b ON a.sex = b.sex AND a.yob = b.yob AND a.rn = b.rn
WHERE a.is_case = 1 AND b.is_case = 0
GROUP BY 1, 2 ORDER BY 1, 2;

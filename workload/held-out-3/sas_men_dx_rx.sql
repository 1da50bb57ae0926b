-- weight: 5
-- How many men born 1945 to 1975 had diagnosis 309 and drug 3335 since 2022?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM patients AS a, encounters AS b, medications AS c
WHERE a.patient_id = b.patient_id AND b.patient_id = c.patient_id
AND a.sex = 'M' AND a.birth_year BETWEEN 1945 AND 1975 AND b.dx_group = 309 AND c.drug_id = 3335 AND b.admit_date >= DATE '2022-01-01' AND c.start_date >= DATE '2022-01-01';

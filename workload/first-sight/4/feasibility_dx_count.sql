-- How many patients had a group 309 diagnosis in 2022-2024?
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 309 AND admit_date BETWEEN '2022-01-01' AND '2024-12-31';

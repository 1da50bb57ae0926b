-- weight: 7
-- What are the race and sex of patients with diagnosis 201 since 2021?
SELECT COALESCE(race, 'unknown') AS race_group, sex, COUNT(DISTINCT patient_id) AS n_patients
FROM patients
WHERE patient_id IN (SELECT patient_id
FROM encounters
WHERE dx_group = 201 AND admit_date >= DATE '2021-01-01')
GROUP BY 1, 2 ORDER BY 1, 2;

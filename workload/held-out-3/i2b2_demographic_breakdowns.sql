-- weight: 4
-- What are the sex, race and vital status of patients with diagnosis 515?
WITH dx AS (SELECT *
FROM patients
WHERE patient_id IN (SELECT patient_id
FROM encounters
WHERE dx_group = 515))
SELECT 'sex' AS breakdown, sex AS item, COUNT(DISTINCT patient_id) AS n_patients
FROM dx
GROUP BY sex
UNION ALL SELECT 'race', COALESCE(race, 'unknown'), COUNT(DISTINCT patient_id)
FROM dx
GROUP BY race
UNION ALL SELECT 'vital', 'deceased', COUNT(DISTINCT patient_id)
FROM dx
WHERE death_date IS NOT NULL ORDER BY 1, 2;

-- Missing race, unknown sex and recorded deaths by hospital.
-- weight: 1
SELECT hospital_id, COUNT(*) AS patients,
       SUM(CASE WHEN race IS NULL THEN 1 ELSE 0 END) AS race_missing,
       SUM(CASE WHEN sex = 'U' THEN 1 ELSE 0 END) AS sex_unknown,
       COUNT(death_date) AS deaths_recorded
FROM patients
GROUP BY hospital_id
ORDER BY hospital_id;

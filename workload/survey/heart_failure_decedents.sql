-- How many people with heart failure died between 2021 and 2024?
-- weight: 11
SELECT COUNT(DISTINCT a.patient_id) AS deaths FROM patients a
INNER JOIN (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 304) b ON a.patient_id = b.patient_id
WHERE EXTRACT(YEAR FROM a.death_date) BETWEEN 2021 AND 2024;

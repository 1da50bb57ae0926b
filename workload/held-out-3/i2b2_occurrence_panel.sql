-- weight: 5
-- How many Black adults have more than two E62 codes?
SELECT COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
WHERE p.race = 'black' AND p.birth_year <= 2007 AND p.patient_id IN (SELECT f.patient_id
FROM encounters f
WHERE f.dx_code LIKE 'E62%'
GROUP BY f.patient_id
HAVING COUNT(*) > 2);

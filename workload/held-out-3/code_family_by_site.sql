-- weight: 8
-- How many patients have an E62 code at each hospital?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_code LIKE 'E62%'
GROUP BY hospital_id ORDER BY hospital_id;

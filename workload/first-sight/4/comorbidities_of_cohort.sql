-- What are the ten most common other diagnoses among patients with diagnosis 201?
SELECT dx_group, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE dx_group <> 201 AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 201)
GROUP BY dx_group
ORDER BY patients DESC, dx_group
LIMIT 10;

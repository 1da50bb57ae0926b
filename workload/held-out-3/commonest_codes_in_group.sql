-- weight: 4
-- Which 15 codes of group 309 cover the most patients?
SELECT dx_code, COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 309
GROUP BY dx_code ORDER BY n_patients DESC, dx_code LIMIT 15;

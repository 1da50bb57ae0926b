-- Which diagnosis codes are most used within group 12?
-- weight: 1
SELECT dx_code, COUNT(*) AS uses, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE dx_group = 12
GROUP BY dx_code
ORDER BY uses DESC, dx_code
LIMIT 20;

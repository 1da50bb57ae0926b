-- weight: 5
-- Which 25 codes of group 515 are used most?
SELECT dx_code, COUNT(*) AS uses, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE dx_group = 515
GROUP BY dx_code
ORDER BY uses DESC, dx_code
LIMIT 25;

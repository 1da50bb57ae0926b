-- Which diabetes codes are in use, and for how many people?
-- weight: 12
SELECT dx_code, COUNT(*) AS records, COUNT(DISTINCT patient_id) AS patients
FROM encounters WHERE dx_code LIKE 'O66%' GROUP BY dx_code ORDER BY patients DESC, dx_code LIMIT 25;

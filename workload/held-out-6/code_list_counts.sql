-- How many patients and encounters does each code starting with D03 find?
-- weight: 2
SELECT dx_code, COUNT(DISTINCT patient_id) AS patients, COUNT(*) AS encounters
FROM encounters
WHERE dx_code LIKE 'D03%'
GROUP BY dx_code
ORDER BY patients DESC, dx_code;

-- How many patients have ever had an E04 or E30 code?
-- weight: 4
SELECT COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_code LIKE 'E04%' OR dx_code LIKE 'E30%';

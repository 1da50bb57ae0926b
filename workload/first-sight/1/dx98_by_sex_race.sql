-- How many patients have ever had diagnosis group 98, by sex and race?
-- weight: 5
SELECT p.sex, COALESCE(p.race, 'unknown') AS race, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
JOIN encounters e ON e.patient_id = p.patient_id
WHERE e.dx_group = 98
GROUP BY p.sex, COALESCE(p.race, 'unknown')
ORDER BY 1, 2;

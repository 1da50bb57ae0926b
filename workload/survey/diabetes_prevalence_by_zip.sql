-- What is the prevalence of diabetes in each postal area with at least 100 people?
-- weight: 4
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS denom, COUNT(DISTINCT e.patient_id) AS cases,
       ROUND(1000.0 * COUNT(DISTINCT e.patient_id) / COUNT(DISTINCT p.patient_id), 1) AS per_1000
FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND e.dx_group = 309
WHERE p.zip3 IS NOT NULL GROUP BY p.zip3 HAVING COUNT(DISTINCT p.patient_id) >= 100 ORDER BY p.zip3;

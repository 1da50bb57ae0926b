-- Which ten postal areas have the most people with an overdose?
-- weight: 10
SELECT zip3, COUNT(DISTINCT p.patient_id) AS n FROM patients p
WHERE zip3 NOT IN (0, 999) AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND dx_group = 500) GROUP BY zip3 ORDER BY 2 DESC, 1 LIMIT 10;

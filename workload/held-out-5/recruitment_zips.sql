-- weight: 5
-- The 15 ZIP3 areas with the most group 98 patients seen since July 2024.
SELECT p.zip3, COUNT(DISTINCT patient_id) AS patients
FROM patients p JOIN encounters e USING (patient_id)
WHERE e.dx_group = 98 AND e.admit_date >= DATE '2024-07-01' AND p.zip3 NOT IN (0, 999)
GROUP BY p.zip3
ORDER BY patients DESC, p.zip3
LIMIT 15;

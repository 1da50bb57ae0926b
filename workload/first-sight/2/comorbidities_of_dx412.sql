-- Which other diagnosis groups are most common in patients with group 412?
-- weight: 5
SELECT o.dx_group, COUNT(DISTINCT o.patient_id) AS patients
FROM encounters o
WHERE o.dx_group <> 412
  AND EXISTS (SELECT 1 FROM encounters i WHERE i.patient_id = o.patient_id AND i.dx_group = 412)
GROUP BY o.dx_group
ORDER BY 2 DESC, 1
LIMIT 15;

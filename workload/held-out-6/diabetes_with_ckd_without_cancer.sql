-- How many adults have diabetes and kidney disease but no record of cancer, by sex?
-- weight: 3
SELECT p.sex, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
WHERE p.birth_year <= 2007
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 3)
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 11)
  AND NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group BETWEEN 40 AND 47)
GROUP BY p.sex
ORDER BY p.sex;

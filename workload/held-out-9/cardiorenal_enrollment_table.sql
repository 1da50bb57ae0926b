-- What is the race and sex breakdown of living patients who have both diabetes and chronic kidney disease, for the planned enrollment table?
-- weight: 3
SELECT COALESCE(p.race, 'unknown') AS race,
       COUNT(DISTINCT CASE WHEN p.sex = 'F' THEN p.patient_id END) AS female,
       COUNT(DISTINCT CASE WHEN p.sex = 'M' THEN p.patient_id END) AS male,
       COUNT(DISTINCT p.patient_id) AS total
FROM patients p
WHERE p.death_date IS NULL
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 2 AND e.admit_date >= DATE '2022-01-01')
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 12 AND e.admit_date >= DATE '2022-01-01')
GROUP BY COALESCE(p.race, 'unknown')
ORDER BY total DESC, race;

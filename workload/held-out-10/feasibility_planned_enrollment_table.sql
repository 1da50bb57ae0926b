-- What is the planned enrollment table, by race and sex, for adults with group 4?
-- weight: 2
SELECT COALESCE(race, 'not reported') AS race,
       COUNT(DISTINCT CASE WHEN sex = 'F' THEN patient_id END) AS female,
       COUNT(DISTINCT CASE WHEN sex = 'M' THEN patient_id END) AS male, COUNT(DISTINCT patient_id) AS total
FROM patients p WHERE birth_year <= 2008 AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 4)
GROUP BY 1 ORDER BY 1;

-- How many patients with diagnosis group 412 died in each year, by sex?
-- weight: 5
SELECT EXTRACT(YEAR FROM p.death_date) AS death_year, p.sex, COUNT(DISTINCT p.patient_id) AS deaths
FROM patients p
WHERE p.death_date IS NOT NULL
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 412)
GROUP BY 1, 2
ORDER BY 1, 2;

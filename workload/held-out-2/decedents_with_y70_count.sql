-- How many patients with Y70.x died in each year from 2020 to 2025?
-- weight: 3
SELECT EXTRACT(YEAR FROM d.died) AS death_year, COUNT(*) AS deaths
FROM (SELECT patient_id, MIN(death_date) AS died FROM patients GROUP BY patient_id) d
WHERE d.died BETWEEN DATE '2020-01-01' AND DATE '2025-12-31'
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = d.patient_id AND e.dx_code LIKE 'Y70%')
GROUP BY 1
ORDER BY 1;

-- weight: 7
-- What are the sex and race of patients with diagnosis 98 or 309 since 2022?
SELECT p.sex, COALESCE(p.race, 'unknown') AS race, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id
              AND e.dx_group IN (98, 309) AND e.admit_date >= DATE '2022-01-01')
GROUP BY 1, 2 ORDER BY 1, 2;

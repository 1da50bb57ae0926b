-- weight: 3
-- How many living patients with repeated diagnosis 412 have not been seen since June 2024?
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM encounters
GROUP BY patient_id
HAVING COUNT(*) FILTER (WHERE dx_group = 412) >= 2 AND MAX(admit_date) < DATE '2024-07-01') c
WHERE NOT EXISTS (SELECT 1
FROM patients p
WHERE p.patient_id = c.patient_id AND p.death_date IS NOT NULL);

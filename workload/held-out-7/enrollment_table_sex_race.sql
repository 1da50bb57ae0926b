-- Planned enrollment table: patients with diagnosis group 5 by sex and race.
-- weight: 4
SELECT p.sex, COALESCE(p.race, 'unknown') AS race, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
WHERE p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 5 AND admit_date >= DATE '2022-01-01')
GROUP BY 1, 2
ORDER BY 1, 2;

-- weight: 3
-- How many patients with diagnosis 520 or 201 died in 2018-2025?
SELECT COUNT(DISTINCT p.patient_id) AS n
FROM patients p JOIN (SELECT DISTINCT patient_id FROM encounters WHERE dx_group IN (520, 201)) c ON c.patient_id = p.patient_id
WHERE p.death_date BETWEEN '2018-01-01' AND '2025-12-31';

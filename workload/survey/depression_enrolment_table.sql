-- Planned enrolment table: people with recent depression, by sex and race.
-- weight: 15
SELECT p.sex, COALESCE(p.race, 'unknown') AS race, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
WHERE p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 412 AND admit_date >= DATE '2023-01-01')
GROUP BY 1, 2 ORDER BY 1, 2;

-- What is the sex and race breakdown of patients with asthma (group 6)?
-- weight: 3
SELECT sex, COALESCE(race, 'unknown') AS race_group, COUNT(DISTINCT patient_id) AS n
FROM patients
WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 6)
GROUP BY sex, COALESCE(race, 'unknown')
ORDER BY sex, race_group;

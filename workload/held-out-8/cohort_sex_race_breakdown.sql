-- What is the sex and race breakdown of patients with diagnosis group 8, for an enrollment table?
-- weight: 3
SELECT sex, COALESCE(race, 'unknown') AS race, COUNT(DISTINCT patient_id) AS n
FROM patients
WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 8 AND admit_date >= DATE '2022-01-01')
GROUP BY sex, COALESCE(race, 'unknown') ORDER BY 1, 2;

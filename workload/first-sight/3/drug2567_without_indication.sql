-- By hospital, how many recipients of drug 2567 have no group 412 diagnosis on record?
-- weight: 5
SELECT m.hospital_id, COUNT(DISTINCT m.patient_id) AS recipients
FROM medications m
LEFT JOIN encounters e ON e.patient_id = m.patient_id AND e.dx_group = 412
WHERE m.drug_id = 2567 AND e.patient_id IS NULL
GROUP BY m.hospital_id
ORDER BY m.hospital_id;

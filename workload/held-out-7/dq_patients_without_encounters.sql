-- Registered patients with no encounter at the hospital that registered them.
-- weight: 1
SELECT p.hospital_id, COUNT(*) AS no_encounters
FROM patients p
LEFT JOIN encounters e ON e.patient_id = p.patient_id AND e.hospital_id = p.hospital_id
WHERE e.patient_id IS NULL
GROUP BY p.hospital_id
ORDER BY p.hospital_id;

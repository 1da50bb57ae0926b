-- The 12 diagnosis codes most often on the encounter in which drug 93 was ordered.
-- weight: 2
SELECT e.dx_code, COUNT(*) AS orders, COUNT(DISTINCT m.patient_id) AS patients
FROM medications m
JOIN encounters e ON e.patient_id = m.patient_id AND e.hospital_id = m.hospital_id AND e.encounter_id = m.encounter_id
WHERE m.drug_id = 93
GROUP BY e.dx_code ORDER BY orders DESC, e.dx_code LIMIT 12;

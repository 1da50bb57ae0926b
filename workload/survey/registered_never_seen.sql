-- How many registered people have no encounter?
-- weight: 10
SELECT COUNT(DISTINCT p.patient_id) FROM patients p LEFT OUTER JOIN encounters e ON p.patient_id = e.patient_id WHERE e.encounter_id IS NULL;

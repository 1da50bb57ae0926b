-- How many insulin users filled at a hospital where they are not registered?
-- weight: 10
SELECT COUNT(DISTINCT m.patient_id) FROM medications m
WHERE m.drug_id = 477 AND NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = m.patient_id AND p.hospital_id = m.hospital_id);

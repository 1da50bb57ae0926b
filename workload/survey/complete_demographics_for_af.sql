-- How many people with fibrillation have sex, race and postal area all recorded?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM patients
WHERE NOT (sex = 'U' OR race IS NULL OR zip3 IS NULL) AND patient_id = ANY (SELECT patient_id FROM encounters WHERE dx_group = 515);

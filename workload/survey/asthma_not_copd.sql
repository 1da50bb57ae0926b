-- How many people have asthma but not COPD?
-- weight: 16
SELECT COUNT(DISTINCT patient_id) FROM encounters
WHERE dx_group = 201 AND patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group = 196);

-- How many stroke patients are registered with a local address at the hospital that treated them?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters
WHERE dx_group = 510 AND (patient_id, hospital_id) IN (SELECT patient_id, hospital_id FROM patients WHERE zip3 BETWEEN 220 AND 246);

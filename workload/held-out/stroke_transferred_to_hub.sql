-- How many people went from another hospital's emergency department to hospital 8 or 15 with a
-- stroke within two days?
-- weight: 10
SELECT COUNT(DISTINCT hub.patient_id) FROM encounters hub WHERE hub.hospital_id IN (8, 15) AND hub.dx_group = 510 AND EXISTS (
  SELECT 1 FROM encounters spoke WHERE spoke.patient_id = hub.patient_id AND spoke.hospital_id <> hub.hospital_id AND spoke.enc_type = 'ED' AND hub.admit_date - spoke.admit_date BETWEEN 0 AND 2);

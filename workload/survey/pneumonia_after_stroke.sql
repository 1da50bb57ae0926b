-- How many people had pneumonia within 30 days of a stroke admission, by admitting hospital?
-- weight: 11
SELECT s.hospital_id, COUNT(DISTINCT s.patient_id) AS n FROM encounters s WHERE s.dx_group = 510 AND s.enc_type = 'IP'
  AND EXISTS (SELECT 1 FROM encounters p WHERE p.patient_id = s.patient_id AND p.dx_group = 88 AND p.admit_date >= s.admit_date AND p.admit_date - s.admit_date <= 30) GROUP BY s.hospital_id ORDER BY 1;

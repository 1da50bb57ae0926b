SELECT p.race, COUNT(*) FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id WHERE e.enc_type = 'ED' GROUP BY 1 ORDER BY 1 NULLS LAST

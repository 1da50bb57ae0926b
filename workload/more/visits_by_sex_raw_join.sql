SELECT p.sex, e.enc_type, COUNT(*), SUM(e.charge) FROM encounters e JOIN patients p USING (patient_id) GROUP BY 1, 2 ORDER BY 1, 2

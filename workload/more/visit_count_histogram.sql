SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(*) n FROM encounters WHERE enc_type = 'ED' GROUP BY 1) t GROUP BY 1 ORDER BY 1

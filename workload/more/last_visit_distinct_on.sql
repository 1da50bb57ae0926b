SELECT enc_type, COUNT(*) FROM (SELECT DISTINCT ON (patient_id) patient_id, enc_type FROM encounters ORDER BY patient_id, admit_date DESC, enc_type) t GROUP BY 1 ORDER BY 1

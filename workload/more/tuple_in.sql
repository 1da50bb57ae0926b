SELECT enc_type, COUNT(*) FROM encounters WHERE (patient_id, admit_date) IN (SELECT patient_id, MIN(admit_date) FROM encounters GROUP BY 1) GROUP BY 1 ORDER BY 1

SELECT e.hospital_id, COUNT(*) FROM encounters e JOIN patients p ON p.patient_id = e.patient_id WHERE e.admit_date < MAKE_DATE(p.birth_year, 1, 1) GROUP BY 1 ORDER BY 1

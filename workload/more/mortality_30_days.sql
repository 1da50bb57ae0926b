SELECT e.hospital_id, COUNT(*) AS stays, SUM(CASE WHEN p.death_date BETWEEN e.admit_date AND e.admit_date + 30 THEN 1 ELSE 0 END) AS deaths
FROM encounters e JOIN (SELECT patient_id, MIN(death_date) AS death_date FROM patients GROUP BY patient_id) p USING (patient_id)
WHERE e.enc_type = 'IP' GROUP BY 1 ORDER BY 1

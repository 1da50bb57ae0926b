SELECT a.hospital_id, COUNT(*) AS stays, COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.hospital_id = a.hospital_id AND b.enc_type = 'IP' AND b.admit_date > a.admit_date + a.length_of_stay AND b.admit_date <= a.admit_date + a.length_of_stay + 30)) AS back
FROM encounters a WHERE a.enc_type = 'IP' GROUP BY 1 ORDER BY 1

-- What share of each hospital's emergency visits leads to an admission there the same day?
-- weight: 5
SELECT ed.hospital_id, COUNT(*) AS visits, COUNT(ip.patient_id) AS admitted FROM encounters ed
LEFT JOIN (SELECT DISTINCT patient_id, hospital_id, admit_date FROM encounters WHERE enc_type IN ('IP', 'OS')) ip ON ip.patient_id = ed.patient_id AND ip.hospital_id = ed.hospital_id AND ip.admit_date = ed.admit_date
WHERE ed.enc_type = 'ED' AND ed.admit_date >= '2023-01-01' GROUP BY ed.hospital_id ORDER BY ed.hospital_id;

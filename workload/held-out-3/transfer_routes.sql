-- weight: 1
-- Which 15 pairs of hospitals have the most inpatient transfers?
SELECT a.hospital_id AS sender, b.hospital_id AS receiver, COUNT(*) AS transfers
FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.hospital_id <> b.hospital_id AND b.admit_date - (a.admit_date + a.length_of_stay) IN (0, 1)
WHERE a.enc_type = 'IP' AND b.enc_type = 'IP'
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 15;

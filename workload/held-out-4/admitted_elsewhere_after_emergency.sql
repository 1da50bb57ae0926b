-- weight: 1
-- Which hospital pairs most often share a patient admitted within 30 days of an emergency visit elsewhere?
SELECT a.hospital_id AS from_site, b.hospital_id AS to_site, COUNT(DISTINCT a.patient_id) AS n
FROM encounters a JOIN encounters b ON b.patient_id = a.patient_id AND b.hospital_id <> a.hospital_id
WHERE a.enc_type = 'ED' AND b.enc_type = 'IP' AND b.admit_date BETWEEN a.admit_date AND a.admit_date + 30
GROUP BY 1, 2 ORDER BY n DESC, from_site, to_site LIMIT 20;

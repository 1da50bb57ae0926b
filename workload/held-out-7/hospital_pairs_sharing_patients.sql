-- Which pairs of hospitals share the most patients?
-- weight: 1
SELECT a.hospital_id AS hospital_a, b.hospital_id AS hospital_b, COUNT(DISTINCT a.patient_id) AS shared_patients
FROM patients a
JOIN patients b ON b.patient_id = a.patient_id AND a.hospital_id < b.hospital_id
GROUP BY a.hospital_id, b.hospital_id
ORDER BY shared_patients DESC, hospital_a, hospital_b
LIMIT 20;

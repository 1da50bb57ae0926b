-- How many people does each pair of hospitals share?
-- weight: 3
SELECT a.hospital_id AS site_a, b.hospital_id AS site_b, COUNT(DISTINCT a.patient_id) AS shared FROM patients a JOIN patients b ON a.patient_id = b.patient_id WHERE a.hospital_id < b.hospital_id
GROUP BY a.hospital_id, b.hospital_id HAVING COUNT(DISTINCT a.patient_id) >= 11 ORDER BY 1, 2;

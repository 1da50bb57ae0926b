-- How many of each hospital's apparently living patients are recorded as dead elsewhere?
-- weight: 3
SELECT a.hospital_id, COUNT(DISTINCT a.patient_id) AS n FROM patients a JOIN patients b ON a.patient_id = b.patient_id AND a.hospital_id <> b.hospital_id
WHERE a.death_date IS NULL AND b.death_date IS NOT NULL GROUP BY a.hospital_id ORDER BY a.hospital_id;

-- How many encounters are dated after the patient's death, by hospital?
-- weight: 1
SELECT e.hospital_id, COUNT(*) AS encounters, COUNT(DISTINCT e.patient_id) AS patients
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.admit_date > p.death_date GROUP BY e.hospital_id ORDER BY e.hospital_id;

-- weight: 5
-- How many children came to each emergency department with diagnosis 98, 201 or 304?
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS children
FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'ED' AND e.dx_group IN (98, 201, 304)
  AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 0 AND 17
GROUP BY e.hospital_id ORDER BY e.hospital_id;

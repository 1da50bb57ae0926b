-- How many adults did each hospital see with diagnosis group 4 since 2024?
-- weight: 4
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.dx_group = 4 AND e.admit_date >= DATE '2024-01-01' AND p.birth_year <= 2006
GROUP BY e.hospital_id ORDER BY e.hospital_id;

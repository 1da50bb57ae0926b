-- How many encounters have no demographic record at their hospital?
-- weight: 1
SELECT e.hospital_id, COUNT(*) AS encounters, SUM(CASE WHEN p.patient_id IS NULL THEN 1 ELSE 0 END) AS orphans
FROM encounters e LEFT JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id GROUP BY e.hospital_id ORDER BY e.hospital_id;

-- How many group 98 patients of hospital 8 have also been seen at hospital 15?
-- weight: 3
SELECT COUNT(DISTINCT a.patient_id) AS shared
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.hospital_id = 15
WHERE a.hospital_id = 8 AND a.dx_group = 98;

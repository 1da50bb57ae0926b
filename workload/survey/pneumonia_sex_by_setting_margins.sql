-- How many people had pneumonia by sex, by setting, and overall?
-- weight: 10
SELECT p.sex, e.enc_type, COUNT(DISTINCT e.patient_id) AS n FROM encounters e JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.dx_group = 88 GROUP BY GROUPING SETS ((p.sex), (e.enc_type), ()) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

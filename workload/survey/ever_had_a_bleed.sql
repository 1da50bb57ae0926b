-- How many people have ever had a gastrointestinal bleed?
-- weight: 20
SELECT COUNT(*) AS patient_num_count FROM (SELECT f.patient_id FROM encounters f WHERE f.dx_code IN (SELECT dx_code FROM encounters WHERE dx_group = 402) GROUP BY f.patient_id) t;

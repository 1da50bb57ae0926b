-- weight: 8
-- How many women aged 40 to 75 in 2025 ever had diagnosis 520?
SELECT COUNT(DISTINCT p.patient_id) AS n
FROM patients p JOIN encounters e ON e.patient_id = p.patient_id
WHERE p.sex = 'F' AND 2025 - p.birth_year BETWEEN 40 AND 75 AND e.dx_group = 520;

-- weight: 9
-- How many adults had diagnosis 98 in 2024, by sex?
SELECT p.sex, COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p JOIN encounters e ON e.patient_id = p.patient_id
WHERE e.dx_group = 98 AND e.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' AND 2024 - p.birth_year >= 18
GROUP BY p.sex ORDER BY p.sex;

-- weight: 4
-- How many patients with diagnosis 515 died from 2020 to 2025?
SELECT COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p JOIN encounters e ON p.patient_id = e.patient_id
WHERE e.dx_group = 515 AND p.death_date BETWEEN DATE '2020-01-01' AND DATE '2025-12-31';

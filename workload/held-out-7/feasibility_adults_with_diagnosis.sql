-- How many living adults had a visit for diagnosis group 12 since the start of 2024?
-- weight: 5
SELECT COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id
WHERE e.dx_group = 12
  AND e.admit_date >= DATE '2024-01-01'
  AND p.birth_year <= 2006
  AND p.death_date IS NULL;

-- How many living adults have ever had a diabetes diagnosis?
-- weight: 20
SELECT COUNT(DISTINCT p.patient_id)
FROM patients p JOIN encounters e ON e.patient_id = p.patient_id
WHERE e.dx_code LIKE 'O66%' AND p.death_date IS NULL AND 2025 - p.birth_year >= 18;

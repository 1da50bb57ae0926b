-- How many patients aged 65 or older with atrial fibrillation have had no anticoagulant in the past year, by sex?
-- weight: 3
SELECT p.sex, COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
JOIN encounters e ON e.patient_id = p.patient_id AND e.dx_group = 9
LEFT JOIN medications m ON m.patient_id = p.patient_id AND m.drug_id IN (63, 64, 65) AND m.start_date >= DATE '2026-01-01'
WHERE p.birth_year <= 1961 AND p.death_date IS NULL AND m.patient_id IS NULL
GROUP BY p.sex
ORDER BY p.sex;

-- How many living patients aged 65 or more with recent atrial fibrillation (group 10) have had no anticoagulant since 2024?
-- weight: 2
SELECT COUNT(DISTINCT e.patient_id) AS untreated
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id
WHERE e.dx_group = 10
  AND e.admit_date >= DATE '2024-01-01'
  AND p.birth_year <= 1961
  AND p.death_date IS NULL
  AND NOT EXISTS (SELECT 1 FROM medications m
                  WHERE m.patient_id = e.patient_id
                    AND m.drug_id IN (70, 71, 72)
                    AND m.start_date >= DATE '2024-01-01');

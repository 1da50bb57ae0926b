-- How many living adults aged 40 to 85 had a heart failure visit in the last two years and have never had end-stage kidney disease?
-- weight: 5
SELECT COUNT(DISTINCT p.patient_id) AS eligible
FROM patients p
JOIN encounters e ON e.patient_id = p.patient_id
WHERE e.dx_group = 8
  AND e.admit_date BETWEEN DATE '2025-01-01' AND DATE '2026-12-31'
  AND 2026 - p.birth_year BETWEEN 40 AND 85
  AND p.death_date IS NULL
  AND NOT EXISTS (SELECT 1 FROM encounters x WHERE x.patient_id = p.patient_id AND x.dx_group = 58);

-- How many people over 65 were newly diagnosed with fibrillation in 2025 and are not yet
-- anticoagulated?
-- weight: 14
SELECT COUNT(*) FROM (
  SELECT e.patient_id FROM encounters e JOIN patients p ON p.patient_id = e.patient_id LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.drug_id IN (1799, 3036)
  WHERE e.dx_group = 515 GROUP BY e.patient_id HAVING MIN(e.admit_date) >= '2025-01-01' AND MAX(p.birth_year) < 1960 AND COUNT(m.drug_id) = 0) t;

-- How many people over 55 had a stroke in the last three years, with no bleed or anticoagulant in
-- the last one?
-- weight: 12
WITH params AS (SELECT DATE '2025-12-31' AS as_of, 55 AS min_age)
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e CROSS JOIN params JOIN patients p ON p.patient_id = e.patient_id
WHERE e.dx_group = 510 AND e.admit_date BETWEEN as_of - 1095 AND as_of AND EXTRACT(YEAR FROM as_of) - p.birth_year > min_age
  AND NOT EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = e.patient_id AND b.dx_group = 402 AND b.admit_date > as_of - 365)
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (1799, 3036) AND m.start_date > as_of - 365);

-- How many adults seen for group 412 since 2023 have never had either of its usual drugs?
-- weight: 5
SELECT COUNT(DISTINCT p.patient_id) AS untreated
FROM patients p
WHERE p.birth_year <= 2005
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 412 AND e.admit_date >= DATE '2023-01-01')
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id IN (2567, 3804));

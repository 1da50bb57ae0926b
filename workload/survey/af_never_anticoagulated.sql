-- How many people with atrial fibrillation have no anticoagulant on record?
-- weight: 18
SELECT COUNT(DISTINCT e.patient_id) AS untreated
FROM encounters e
WHERE e.dx_group = 515
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (1799, 3036));

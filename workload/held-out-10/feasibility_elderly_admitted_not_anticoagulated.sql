-- How many living patients over 75 were admitted with group 9 and have no fill of an anticoagulant since?
-- weight: 3
SELECT COUNT(DISTINCT e.patient_id) AS eligible
FROM encounters e INNER JOIN patients p ON p.patient_id = e.patient_id
WHERE e.enc_type = 'IP' AND e.dx_group = 9 AND p.birth_year <= 1951 AND p.death_date IS NULL
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (63, 64, 70) AND m.start_date >= e.admit_date);

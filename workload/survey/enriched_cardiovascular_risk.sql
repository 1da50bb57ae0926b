-- How many people with diabetes are over 65, or over 50 with an infarction or stroke?
-- weight: 11
SELECT COUNT(DISTINCT p.patient_id) FROM patients p JOIN encounters d ON d.patient_id = p.patient_id AND d.dx_group = 309
WHERE p.birth_year < 1960 OR (p.birth_year < 1975 AND EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id = p.patient_id AND c.dx_group IN (299, 510)));

-- How many people with diabetes have kidney disease, or take insulin?
-- weight: 12
SELECT COUNT(DISTINCT d.patient_id) FROM encounters d
WHERE d.dx_group = 309
  AND (EXISTS (SELECT 1 FROM encounters k WHERE k.patient_id = d.patient_id AND k.dx_group = 407)
       OR EXISTS (SELECT 1 FROM medications i WHERE i.patient_id = d.patient_id AND i.drug_id = 477));

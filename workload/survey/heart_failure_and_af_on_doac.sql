-- How many people have heart failure, fibrillation and a direct anticoagulant?
-- weight: 12
SELECT COUNT(DISTINCT hf.patient_id) FROM encounters hf INNER JOIN encounters af ON af.patient_id = hf.patient_id INNER JOIN medications m ON m.patient_id = hf.patient_id
WHERE hf.dx_group = 304 AND af.dx_group = 515 AND m.drug_id = 3036;

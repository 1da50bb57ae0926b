-- How many people had pneumonia and an antibiotic in the same encounter?
-- weight: 12
SELECT COUNT(DISTINCT t.patient_id) AS patient_num_count FROM (
  SELECT patient_id, encounter_id FROM encounters WHERE dx_group = 88
  INTERSECT
  SELECT patient_id, encounter_id FROM medications WHERE drug_id IN (1031, 2268)
) t;

-- weight: 4
-- How many patients had diagnosis 201 and drug 93 in the same encounter?
SELECT COUNT(DISTINCT t.patient_id) AS patient_num_count FROM (
  SELECT patient_id, encounter_id FROM encounters WHERE dx_group = 201
  INTERSECT
  SELECT patient_id, encounter_id FROM medications WHERE drug_id = 93) t;

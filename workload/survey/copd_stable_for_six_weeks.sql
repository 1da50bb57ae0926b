-- How many people had a COPD clinic visit in 2025 with no acute visit or antibiotic in the six
-- weeks before it?
-- weight: 11
SELECT COUNT(DISTINCT v.patient_id) FROM encounters v WHERE v.dx_group = 196 AND v.enc_type = 'AV' AND v.admit_date >= '2025-01-01' AND NOT EXISTS (
  SELECT 1 FROM (SELECT patient_id, admit_date AS d FROM encounters WHERE enc_type IN ('ED', 'IP') UNION ALL SELECT patient_id, start_date FROM medications WHERE drug_id IN (1031, 2268)) x
  WHERE x.patient_id = v.patient_id AND x.d BETWEEN v.admit_date - 42 AND v.admit_date);

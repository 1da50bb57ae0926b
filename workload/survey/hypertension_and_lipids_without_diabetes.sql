-- How many people have hypertension and high lipids, but neither a diabetes code nor a diabetes
-- drug?
-- weight: 16
SELECT COUNT(*) AS patient_num_count FROM (
  SELECT patient_id FROM encounters WHERE dx_code LIKE 'E62%' INTERSECT SELECT patient_id FROM encounters WHERE dx_code LIKE 'Y70%'
  EXCEPT SELECT patient_id FROM encounters WHERE dx_code LIKE 'O66%' EXCEPT SELECT patient_id FROM medications WHERE drug_id IN (3335, 477)) t;

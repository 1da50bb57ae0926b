-- weight: 7
-- How many women have an E62 code and drug 861 or 2098?
SELECT COUNT(*) AS patient_num_count FROM (
  SELECT patient_id FROM encounters WHERE dx_code LIKE 'E62%'
  INTERSECT
  (SELECT patient_id FROM medications WHERE drug_id = 861 UNION SELECT patient_id FROM medications WHERE drug_id = 2098)
  INTERSECT
  SELECT patient_id FROM patients WHERE sex = 'F') dx;

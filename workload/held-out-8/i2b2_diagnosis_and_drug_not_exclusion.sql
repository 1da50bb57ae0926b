-- How many patients have a D03 code and drug 21 but never diagnosis group 19 (i2b2 panels)?
-- weight: 3
SELECT COUNT(DISTINCT patient_num) AS patient_num_count FROM (
  SELECT patient_id AS patient_num FROM encounters WHERE dx_code LIKE 'D03%'
  INTERSECT
  SELECT patient_id FROM medications WHERE drug_id IN (21)
  EXCEPT
  SELECT patient_id FROM encounters WHERE dx_group IN (19)
) t;

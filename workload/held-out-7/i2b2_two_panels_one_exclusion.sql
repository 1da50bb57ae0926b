-- i2b2 count: diagnosis group 3 and drug 21, never diagnosis group 40.
-- weight: 4
SELECT COUNT(*) AS patient_count
FROM (
  SELECT patient_id FROM encounters WHERE dx_group IN (3)
  INTERSECT
  SELECT patient_id FROM medications WHERE drug_id IN (21)
  EXCEPT
  SELECT patient_id FROM encounters WHERE dx_group IN (40)
) dx;

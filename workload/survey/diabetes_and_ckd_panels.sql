-- How many people have both diabetes and kidney disease?
-- weight: 18
SELECT COUNT(*) AS patient_num_count FROM (
  SELECT patient_id FROM encounters WHERE dx_code LIKE 'O66%'
  INTERSECT
  SELECT patient_id FROM encounters WHERE dx_code LIKE 'T38%'
) t;

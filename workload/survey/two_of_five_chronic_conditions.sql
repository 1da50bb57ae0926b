-- How many people have at least two of five chronic conditions?
-- weight: 13
SELECT COUNT(*) AS multimorbid FROM (
  SELECT patient_id FROM encounters WHERE dx_group IN (98, 309, 304, 196, 407) GROUP BY patient_id HAVING COUNT(DISTINCT dx_group) >= 2) m;

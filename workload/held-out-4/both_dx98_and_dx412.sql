-- weight: 7
-- How many patients have both diagnosis 98 and diagnosis 412?
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 98
  INTERSECT
  SELECT patient_id FROM encounters WHERE dx_group = 412) t;

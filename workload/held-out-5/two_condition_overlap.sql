-- weight: 5
-- How many patients have group 98 only, group 407 only, or both?
WITH flags AS (
  SELECT patient_id, BOOL_OR(dx_group = 98) AS has_98, BOOL_OR(dx_group = 407) AS has_407
  FROM encounters WHERE dx_group IN (98, 407) GROUP BY patient_id
)
SELECT has_98, has_407, COUNT(*) AS patients FROM flags GROUP BY has_98, has_407 ORDER BY has_98, has_407;

-- How many patients have group 4, group 8, both or neither?
-- weight: 2
WITH f AS (SELECT patient_id, MAX(CASE WHEN dx_group = 4 THEN 1 ELSE 0 END) AS has_4,
  MAX(CASE WHEN dx_group = 8 THEN 1 ELSE 0 END) AS has_8 FROM encounters GROUP BY patient_id)
SELECT has_4, has_8, COUNT(*) AS patients FROM f GROUP BY has_4, has_8 ORDER BY has_4, has_8;

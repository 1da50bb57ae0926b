-- How many patients have both diagnosis 98 and 309 but never 520?
SELECT COUNT(*) AS n
FROM (SELECT patient_id FROM encounters WHERE dx_group = 98
      INTERSECT
      SELECT patient_id FROM encounters WHERE dx_group = 309
      EXCEPT
      SELECT patient_id FROM encounters WHERE dx_group = 520) x;

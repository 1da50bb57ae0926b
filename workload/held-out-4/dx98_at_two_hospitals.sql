-- weight: 3
-- How many patients had diagnosis 98 at more than one hospital, leaving out placeholder records?
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 98 AND patient_id NOT IN (0, -1, 999999999)
  GROUP BY patient_id HAVING COUNT(DISTINCT hospital_id) > 1) s;

-- weight: 7
-- How many patients had diagnosis 93 on at least two dates?
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 93
  GROUP BY patient_id HAVING COUNT(DISTINCT admit_date) >= 2) x;

-- How many people have two rheumatoid arthritis codes at least 30 days apart?
-- weight: 15
WITH ra AS (
  SELECT patient_id, MIN(admit_date) AS first_dx, MAX(admit_date) AS last_dx
  FROM encounters WHERE dx_group = 83 GROUP BY patient_id)
SELECT COUNT(*) FROM ra WHERE last_dx - first_dx >= 30;

-- weight: 3
-- How many patients had diagnosis 412 again 14 to 60 days after its last visit?
WITH gaps AS (
  SELECT patient_id, admit_date - LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS gap
  FROM encounters WHERE dx_group = 412)
SELECT COUNT(DISTINCT patient_id) AS pts, COUNT(*) AS relapses FROM gaps WHERE gap BETWEEN 14 AND 60;

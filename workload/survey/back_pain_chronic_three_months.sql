-- How many people had back pain visits in at least three different months of one year?
-- weight: 11
SELECT COUNT(DISTINCT patient_id) FROM (
  SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS y FROM encounters WHERE dx_group = 93
  GROUP BY patient_id, EXTRACT(YEAR FROM admit_date) HAVING COUNT(DISTINCT EXTRACT(MONTH FROM admit_date)) >= 3) t;

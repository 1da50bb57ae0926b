-- weight: 4
-- How many of ten chronic conditions did patients have in 2023-2025?
SELECT conditions, COUNT(*) AS pts FROM (
  SELECT patient_id, COUNT(DISTINCT dx_group) AS conditions FROM encounters
  WHERE dx_group IN (98, 309, 520, 201, 412, 93, 304, 515, 196, 407) AND admit_date BETWEEN '2023-01-01' AND '2025-12-31'
  GROUP BY patient_id) t
GROUP BY conditions ORDER BY conditions;

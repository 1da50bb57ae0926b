-- weight: 4
-- How many patients took drug 861, drug 2098 or both?
SELECT on_a, on_b, COUNT(*) AS n FROM (
  SELECT patient_id, MAX(CASE WHEN drug_id = 861 THEN 1 ELSE 0 END) AS on_a,
         MAX(CASE WHEN drug_id = 2098 THEN 1 ELSE 0 END) AS on_b
  FROM medications WHERE drug_id IN (861, 2098) GROUP BY patient_id) f
GROUP BY on_a, on_b ORDER BY on_a, on_b;

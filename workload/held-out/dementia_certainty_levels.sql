-- How many people have definite, probable and possible dementia?
-- weight: 4
SELECT level, COUNT(*) AS n FROM (SELECT patient_id, MIN(level) AS level FROM (
  SELECT e.patient_id, 1 AS level FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.drug_id IN (1201, 2438) WHERE e.dx_group = 78
  UNION ALL SELECT patient_id, 2 FROM encounters WHERE dx_group = 78 GROUP BY patient_id HAVING COUNT(DISTINCT admit_date) >= 2
  UNION ALL SELECT patient_id, 3 FROM encounters WHERE dx_group = 78) u GROUP BY patient_id) t GROUP BY level ORDER BY level;

-- How many people with rheumatoid arthritis have two methotrexate fills and no biologic?
-- weight: 11
SELECT COUNT(*) FROM (
  SELECT m.patient_id FROM medications m WHERE m.patient_id IN (SELECT e.patient_id FROM encounters e WHERE e.dx_group = 83)
  GROUP BY m.patient_id HAVING COUNT(CASE WHEN drug_id = 1116 THEN 1 END) >= 2 AND COUNT(CASE WHEN drug_id = 2353 THEN 1 END) = 0) x;

-- How many people with heart failure have had none, one, two or all three recommended drugs?
-- weight: 10
SELECT n_drugs, COUNT(*) AS n FROM (
  SELECT e.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs FROM encounters e LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.drug_id IN (861, 562, 3420)
  WHERE e.dx_group = 304 GROUP BY e.patient_id) t GROUP BY n_drugs ORDER BY n_drugs;

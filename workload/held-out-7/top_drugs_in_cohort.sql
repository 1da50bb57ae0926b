-- The ten drugs taken by most patients who have diagnosis group 7.
-- weight: 2
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS patients
FROM medications m
WHERE m.start_date >= DATE '2023-01-01'
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.dx_group = 7)
GROUP BY m.drug_id
ORDER BY patients DESC, m.drug_id
LIMIT 10;

-- Switches between consecutive fills within a class of four drugs.
-- weight: 2
SELECT prev_drug, drug_id AS next_drug, COUNT(*) AS switches, COUNT(DISTINCT patient_id) AS patients
FROM (SELECT patient_id, drug_id, LAG(drug_id) OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS prev_drug
      FROM medications WHERE drug_id IN (861, 2098, 946, 2183)) f
WHERE prev_drug <> drug_id
GROUP BY prev_drug, drug_id ORDER BY prev_drug, drug_id;

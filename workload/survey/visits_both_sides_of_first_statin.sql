-- How many statin starters have a visit in the year before and in the year after?
-- weight: 11
WITH idx AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id IN (1714, 2951) GROUP BY patient_id)
SELECT COUNT(*) FROM idx
WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = idx.patient_id AND e.admit_date BETWEEN d - 365 AND d - 1)
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = idx.patient_id AND e.admit_date BETWEEN d + 1 AND d + 365);

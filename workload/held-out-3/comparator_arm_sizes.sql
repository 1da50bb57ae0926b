-- weight: 5
-- How many patients had only drug 3335, only drug 477, or both?
WITH f AS (SELECT patient_id, MAX(CASE WHEN drug_id = 3335 THEN 1 ELSE 0 END) AS drug_a, MAX(CASE WHEN drug_id = 477 THEN 1 ELSE 0 END) AS drug_b
FROM medications
WHERE drug_id IN (3335, 477)
GROUP BY patient_id)
SELECT drug_a, drug_b, COUNT(*) AS n
FROM f
GROUP BY drug_a, drug_b ORDER BY drug_a, drug_b;

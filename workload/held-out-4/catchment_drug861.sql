-- weight: 4
-- How many users of drug 861 live in each ZIP area from 220 to 229?
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS n FROM patients p, medications m
WHERE p.patient_id = m.patient_id AND m.drug_id = 861 AND p.zip3 BETWEEN 220 AND 229
GROUP BY p.zip3 ORDER BY p.zip3;

-- How many patients who began on drug 3335 moved to or added drug 477 within a year?
WITH a AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 3335 GROUP BY patient_id),
     b AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 477 GROUP BY patient_id)
SELECT COUNT(*) AS starters, SUM(CASE WHEN b.d <= a.d + 365 THEN 1 ELSE 0 END) AS switched_or_added
FROM a LEFT JOIN b ON a.patient_id = b.patient_id
WHERE b.d IS NULL OR b.d > a.d;

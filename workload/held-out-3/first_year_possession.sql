-- weight: 2
-- How many starters of drug 861 were supplied for at least 80% of their first year?
WITH f AS (SELECT patient_id, start_date, days_supply, MIN(start_date) OVER (PARTITION BY patient_id) AS first_fill
FROM medications
WHERE drug_id = 861),
s AS (SELECT patient_id, SUM(LEAST(COALESCE(days_supply, 30), first_fill + 365 - start_date)) AS supplied
FROM f
WHERE first_fill < DATE '2025-01-01' AND start_date < first_fill + 365
GROUP BY patient_id)
SELECT COUNT(*) AS starters, SUM(CASE WHEN supplied >= 0.8 * 365 THEN 1 ELSE 0 END) AS adherent
FROM s;

-- Does the length of a first opioid fill predict use 90 to 365 days later?
-- weight: 3
WITH f AS (SELECT patient_id, start_date, days_supply, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, days_supply DESC) AS rn FROM medications WHERE drug_id = 946 AND days_supply IS NOT NULL)
SELECT CASE WHEN f.days_supply <= 7 THEN 'week' WHEN f.days_supply <= 30 THEN 'month' ELSE 'longer' END AS first_supply,
       COUNT(DISTINCT f.patient_id) AS starters, COUNT(DISTINCT l.patient_id) AS still_using
FROM f LEFT JOIN f l ON l.patient_id = f.patient_id AND l.start_date BETWEEN f.start_date + 90 AND f.start_date + 365 WHERE f.rn = 1 GROUP BY 1 ORDER BY 1;

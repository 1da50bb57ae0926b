-- weight: 3
-- How many starters of drug 861 began drug 2098 within a year?
WITH s AS (SELECT patient_id, MIN(start_date) FILTER (WHERE drug_id = 861) AS a, MIN(start_date) FILTER (WHERE drug_id = 2098) AS b
FROM medications
GROUP BY patient_id)
SELECT COUNT(*) AS starters, COUNT(*) FILTER (WHERE b > a AND b <= a + 365) AS second_line
FROM s
WHERE a IS NOT NULL;

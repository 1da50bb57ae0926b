-- How many people reach 90 cumulative days of opioids, by the year in which they do?
-- weight: 3
WITH c AS (SELECT patient_id, start_date, SUM(days_supply) OVER (PARTITION BY patient_id ORDER BY start_date) AS cum FROM medications WHERE drug_id = 946)
SELECT EXTRACT(YEAR FROM reached) AS yr, COUNT(*) AS n FROM (SELECT patient_id, MIN(start_date) AS reached FROM c WHERE cum >= 90 GROUP BY patient_id) t GROUP BY 1 ORDER BY 1;

-- What share of starters of each chronic drug has a fill in months 10 to 14?
-- weight: 4
WITH s AS (SELECT patient_id, drug_id, start_date - MIN(start_date) OVER (PARTITION BY patient_id, drug_id) AS day_no FROM medications WHERE drug_id IN (861, 2098, 1714, 3335, 2567))
SELECT drug_id, COUNT(DISTINCT patient_id) AS starters, COUNT(DISTINCT CASE WHEN day_no BETWEEN 300 AND 425 THEN patient_id END) AS persistent FROM s GROUP BY drug_id ORDER BY drug_id;

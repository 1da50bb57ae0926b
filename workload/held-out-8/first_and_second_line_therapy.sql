-- What are the first and second treatments among drugs 7, 14, 21 and 28?
-- weight: 1
WITH s AS (SELECT patient_id, drug_id, MIN(start_date) AS d FROM medications WHERE drug_id IN (7, 14, 21, 28) GROUP BY 1, 2),
o AS (SELECT patient_id, drug_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, drug_id) AS step FROM s)
SELECT a.drug_id AS first_line, COALESCE(b.drug_id, 0) AS second_line, COUNT(*) AS patients
FROM o a LEFT JOIN o b ON b.patient_id = a.patient_id AND b.step = 2 WHERE a.step = 1 GROUP BY 1, 2 ORDER BY 1, 2;

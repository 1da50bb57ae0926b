-- How many emergency visits occurred in the 90 days before and after starting drug 35?
-- weight: 1
WITH i AS (SELECT patient_id, MIN(start_date) AS d0 FROM medications WHERE drug_id = 35 GROUP BY patient_id)
SELECT COUNT(DISTINCT i.patient_id) AS initiators,
       SUM(CASE WHEN e.admit_date - i.d0 BETWEEN -90 AND -1 THEN 1 ELSE 0 END) AS ed_before,
       SUM(CASE WHEN e.admit_date - i.d0 BETWEEN 1 AND 90 THEN 1 ELSE 0 END) AS ed_after
FROM i LEFT JOIN encounters e ON e.patient_id = i.patient_id AND e.enc_type = 'ED';

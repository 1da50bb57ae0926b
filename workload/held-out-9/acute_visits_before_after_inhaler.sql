-- How many emergency visits did inhaler starters have in the 180 days before and after starting?
-- weight: 1
WITH idx AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id = 35 GROUP BY patient_id)
SELECT COUNT(DISTINCT i.patient_id) AS starters,
       COUNT(*) FILTER (WHERE e.admit_date < i.d) AS visits_before,
       COUNT(*) FILTER (WHERE e.admit_date > i.d) AS visits_after
FROM idx i
LEFT JOIN encounters e ON e.patient_id = i.patient_id AND e.enc_type = 'ED' AND e.admit_date BETWEEN i.d - 180 AND i.d + 180;

-- How many people had an acute seizure visit after starting their second antiseizure drug?
-- weight: 3
WITH starts AS (SELECT patient_id, drug_id, MIN(start_date) AS d, DENSE_RANK() OVER (PARTITION BY patient_id ORDER BY MIN(start_date), drug_id) AS line FROM medications WHERE drug_id IN (3590, 732) GROUP BY patient_id, drug_id)
SELECT COUNT(DISTINCT s.patient_id) FROM starts s JOIN encounters e ON e.patient_id = s.patient_id WHERE s.line = 2 AND e.dx_group = 294 AND e.enc_type IN ('ED', 'IP') AND e.admit_date > s.d;

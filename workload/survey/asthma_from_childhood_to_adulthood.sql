-- How many people had asthma visits both before and after turning 18?
-- weight: 10
WITH a AS (SELECT e.patient_id, EXTRACT(YEAR FROM e.admit_date) - (SELECT MIN(birth_year) FROM patients p WHERE p.patient_id = e.patient_id) AS age FROM encounters e WHERE e.dx_group = 201)
SELECT COUNT(*) FROM (SELECT patient_id FROM a GROUP BY patient_id HAVING MIN(age) < 18 AND MAX(age) >= 18) t;

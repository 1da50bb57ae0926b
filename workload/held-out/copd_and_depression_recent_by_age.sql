-- How many people seen for both COPD and depression since 2020 are under and over 65?
-- weight: 11
WITH both_dx AS (SELECT patient_id FROM encounters WHERE admit_date >= '2020-01-01' GROUP BY patient_id HAVING COUNT(*) FILTER (WHERE dx_group = 196) > 0 AND COUNT(*) FILTER (WHERE dx_group = 412) > 0),
ages AS (SELECT patient_id, 2025 - ROUND(AVG(birth_year)) AS age FROM patients GROUP BY patient_id)
SELECT age >= 65 AS senior, COUNT(*) AS n FROM both_dx JOIN ages USING (patient_id) GROUP BY senior;

-- weight: 2
-- How many emergency visits were there per 100 patients seen in 2024, by race?
WITH p AS (SELECT patient_id, COALESCE(MAX(race), 'unknown') AS race
FROM patients
GROUP BY patient_id)
SELECT p.race, COUNT(DISTINCT e.patient_id) AS n_patients, ROUND(100.0 * SUM(CASE WHEN e.enc_type = 'ED' THEN 1 ELSE 0 END) / COUNT(DISTINCT e.patient_id), 1) AS per_100
FROM encounters e JOIN p ON p.patient_id = e.patient_id
WHERE e.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY 1 ORDER BY 1;

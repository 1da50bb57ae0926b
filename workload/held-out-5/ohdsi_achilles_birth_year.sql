-- weight: 5
-- Number of persons by year of birth (Achilles analysis 3).
SELECT 3 AS analysis_id, CAST(birth_year AS VARCHAR(255)) AS stratum_1, COUNT(DISTINCT patient_id) AS count_value
FROM patients
GROUP BY birth_year
HAVING COUNT(DISTINCT patient_id) > 5
ORDER BY stratum_1;

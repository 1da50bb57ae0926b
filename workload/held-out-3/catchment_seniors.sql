-- weight: 5
-- How many people born by 1960 are registered in ZIP areas 220 to 226?
SELECT zip3, COUNT(DISTINCT patient_id) AS n_patients
FROM patients
WHERE birth_year <= 1960 AND zip3 BETWEEN 220 AND 226
GROUP BY zip3 ORDER BY zip3;

-- weight: 5
-- Recorded deaths by year and sex, 2018-2025.
SELECT EXTRACT(YEAR FROM death_date) AS death_year, sex, COUNT(DISTINCT patient_id) AS deaths
FROM patients
WHERE death_date BETWEEN DATE '2018-01-01' AND DATE '2025-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;

-- How old were the users of drug 861 in 2025, by decade of age?
-- weight: 5
SELECT FLOOR((2025 - p.birth_year) / 10.0) * 10 AS age_decade, COUNT(DISTINCT m.patient_id) AS users
FROM medications m
JOIN patients p USING (patient_id, hospital_id)
WHERE m.drug_id = 861 AND m.start_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;

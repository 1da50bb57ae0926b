-- How many people does the network hold, by decade of birth and sex?
-- weight: 2
SELECT CAST(FLOOR(birth_year / 10.0) * 10 AS INTEGER) AS birth_decade, sex,
       COUNT(DISTINCT patient_id) AS people,
       COUNT(DISTINCT CASE WHEN death_date IS NOT NULL THEN patient_id END) AS deceased
FROM patients
GROUP BY 1, 2
ORDER BY 1, 2;

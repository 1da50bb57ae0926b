-- What is the mean age at death by sex, year by year?
-- weight: 5
SELECT EXTRACT(YEAR FROM died) AS yr, sex, COUNT(*) AS deaths, ROUND(AVG(EXTRACT(YEAR FROM died) - born), 1) AS mean_age
FROM (SELECT patient_id, MIN(death_date) AS died, MIN(birth_year) AS born, MIN(sex) AS sex FROM patients GROUP BY patient_id) p
WHERE died BETWEEN DATE '2020-01-01' AND DATE '2025-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;

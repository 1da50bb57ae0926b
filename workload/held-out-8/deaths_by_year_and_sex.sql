-- How many people died each year, by sex, and at what mean age?
-- weight: 1
SELECT EXTRACT(YEAR FROM death_date) AS yr, sex, COUNT(*) AS deaths, ROUND(AVG(EXTRACT(YEAR FROM death_date) - birth_year), 1) AS mean_age
FROM (SELECT DISTINCT patient_id, sex, birth_year, death_date FROM patients WHERE death_date IS NOT NULL) d
WHERE sex IN ('F', 'M') GROUP BY 1, 2 ORDER BY 1, 2;

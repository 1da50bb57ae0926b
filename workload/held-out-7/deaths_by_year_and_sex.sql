-- Deaths and mean age at death by year and sex.
-- weight: 1
SELECT EXTRACT(YEAR FROM death_date) AS death_year, sex, COUNT(*) AS deaths,
       ROUND(AVG(EXTRACT(YEAR FROM death_date) - birth_year), 1) AS mean_age
FROM (SELECT patient_id, sex, MIN(death_date) AS death_date, MAX(birth_year) AS birth_year
      FROM patients WHERE death_date IS NOT NULL GROUP BY patient_id, sex) d
GROUP BY 1, 2
ORDER BY 1, 2;

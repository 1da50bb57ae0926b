-- How many people born from 1945 to 1965 are registered, by sex?
-- weight: 12
SELECT sex, COUNT(DISTINCT patient_id) AS n FROM patients WHERE birth_year >= 1945 AND birth_year <= 1965 GROUP BY sex;

-- weight: 2
-- How many confirmed cases of diagnosis 520 began before age 40, by sex?
WITH c AS (SELECT patient_id, MIN(admit_date) AS onset FROM encounters WHERE dx_group = 520 GROUP BY 1 HAVING COUNT(*) >= 2),
demo AS (SELECT DISTINCT ON (patient_id) patient_id, sex, birth_year FROM patients ORDER BY patient_id, hospital_id, birth_year, sex)
SELECT sex, COUNT(*) AS cases, COUNT(*) FILTER (WHERE date_part('year', onset) - birth_year < 40) AS early
FROM c JOIN demo USING (patient_id) GROUP BY sex ORDER BY sex;

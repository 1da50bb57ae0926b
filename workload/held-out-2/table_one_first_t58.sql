-- Table 1 at the first group 412 diagnosis: age, race and deaths, by sex.
-- weight: 3
WITH idx AS (
    SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 412 GROUP BY patient_id
), demo AS (
    SELECT * FROM (SELECT p.*, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY hospital_id, death_date NULLS LAST, birth_year, sex, race) AS rn
                   FROM patients p) x WHERE rn = 1
)
SELECT sex, COUNT(*) AS n,
       ROUND(AVG(EXTRACT(YEAR FROM index_date) - birth_year), 1) AS mean_age,
       ROUND(STDDEV_SAMP(EXTRACT(YEAR FROM index_date) - birth_year), 1) AS sd_age,
       SUM(CASE WHEN race = 'white' THEN 1 ELSE 0 END) AS white,
       SUM(CASE WHEN race = 'black' THEN 1 ELSE 0 END) AS black,
       COUNT(death_date) AS died
FROM idx JOIN demo USING (patient_id)
GROUP BY sex ORDER BY sex;

-- Table 1: age at first diagnosis 520, race and deaths, by sex.
WITH idx AS (
  SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 520 GROUP BY patient_id
), demo AS (
  SELECT patient_id, MIN(birth_year) AS birth_year, MIN(sex) AS sex, MAX(race) AS race, MAX(death_date) AS death_date
  FROM patients GROUP BY patient_id
)
SELECT d.sex, COUNT(*) AS n,
       ROUND(AVG(EXTRACT(YEAR FROM i.index_date) - d.birth_year), 1) AS mean_age,
       ROUND(STDDEV_SAMP(EXTRACT(YEAR FROM i.index_date) - d.birth_year)::numeric, 1) AS sd_age,
       COUNT(*) FILTER (WHERE d.race = 'white') AS white,
       COUNT(*) FILTER (WHERE d.race = 'black') AS black,
       COUNT(*) FILTER (WHERE d.race IS NULL) AS race_missing,
       COUNT(d.death_date) AS died
FROM idx i JOIN demo d USING (patient_id)
GROUP BY d.sex
ORDER BY d.sex;

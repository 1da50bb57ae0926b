-- What are the baseline characteristics of patients starting drug 7 versus drug 14?
-- weight: 1
WITH starts AS (
    SELECT patient_id, drug_id, start_date,
           ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
    FROM medications WHERE drug_id IN (7, 14)
), cohort AS (
    SELECT patient_id, drug_id, start_date AS index_date
    FROM starts WHERE rn = 1 AND start_date >= DATE '2018-01-01'
), demo AS (
    SELECT patient_id, MAX(birth_year) AS birth_year, MIN(sex) AS sex, MIN(race) AS race
    FROM patients GROUP BY patient_id
), history AS (
    SELECT c.patient_id, COUNT(e.encounter_id) AS visits,
           MAX(CASE WHEN e.dx_group = 3 THEN 1 ELSE 0 END) AS diabetes,
           MAX(CASE WHEN e.dx_group = 5 THEN 1 ELSE 0 END) AS heart_failure,
           MAX(CASE WHEN e.dx_group = 11 THEN 1 ELSE 0 END) AS ckd,
           MAX(CASE WHEN e.enc_type = 'IP' THEN 1 ELSE 0 END) AS admitted
    FROM cohort c
    LEFT JOIN encounters e ON e.patient_id = c.patient_id
          AND e.admit_date BETWEEN c.index_date - 365 AND c.index_date - 1
    GROUP BY c.patient_id
)
SELECT c.drug_id, COUNT(*) AS n,
       ROUND(AVG(EXTRACT(YEAR FROM c.index_date) - d.birth_year), 1) AS mean_age,
       ROUND(STDDEV_SAMP(EXTRACT(YEAR FROM c.index_date) - d.birth_year), 1) AS sd_age,
       COUNT(*) FILTER (WHERE d.sex = 'F') AS female,
       COUNT(*) FILTER (WHERE d.race = 'white') AS white,
       COUNT(*) FILTER (WHERE d.race = 'black') AS black,
       SUM(h.diabetes) AS diabetes, SUM(h.heart_failure) AS heart_failure, SUM(h.ckd) AS ckd,
       SUM(h.admitted) AS admitted_prior_year,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY h.visits) AS median_prior_visits
FROM cohort c
JOIN demo d ON d.patient_id = c.patient_id
JOIN history h ON h.patient_id = c.patient_id
GROUP BY c.drug_id
ORDER BY c.drug_id;

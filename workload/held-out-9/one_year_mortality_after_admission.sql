-- What is one-year mortality after a first cardiac admission, by age group?
-- weight: 1
WITH person AS (SELECT patient_id, MIN(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id),
idx AS (SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE enc_type = 'IP' AND dx_group IN (6, 8, 9) GROUP BY patient_id)
SELECT CASE WHEN EXTRACT(YEAR FROM index_date) - birth_year < 50 THEN '0-49'
            WHEN EXTRACT(YEAR FROM index_date) - birth_year < 75 THEN '50-74' ELSE '75+' END AS age_group,
       COUNT(*) AS n, COUNT(*) FILTER (WHERE death_date <= index_date + 365) AS deaths
FROM idx JOIN person USING (patient_id)
WHERE index_date < DATE '2026-01-01' AND (death_date IS NULL OR death_date >= index_date)
GROUP BY 1 ORDER BY 1;

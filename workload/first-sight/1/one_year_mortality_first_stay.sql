-- What is one-year mortality after a first admission in 2018-2024, by age band?
-- weight: 2
WITH person AS (
    SELECT patient_id, MIN(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id
), idx AS (
    SELECT patient_id, MIN(admit_date) AS index_date
    FROM encounters WHERE enc_type = 'IP'
    GROUP BY patient_id
    HAVING MIN(admit_date) BETWEEN DATE '2018-01-01' AND DATE '2024-12-31'
)
SELECT CASE WHEN EXTRACT(YEAR FROM index_date) - birth_year < 45 THEN '0-44'
            WHEN EXTRACT(YEAR FROM index_date) - birth_year < 65 THEN '45-64'
            WHEN EXTRACT(YEAR FROM index_date) - birth_year < 80 THEN '65-79'
            ELSE '80+' END AS age_band,
       COUNT(*) AS patients,
       COUNT(*) FILTER (WHERE death_date <= index_date + 365) AS deaths,
       ROUND(100.0 * COUNT(*) FILTER (WHERE death_date <= index_date + 365) / COUNT(*), 1) AS pct_dead
FROM idx JOIN person ON person.patient_id = idx.patient_id
WHERE death_date IS NULL OR death_date >= index_date
GROUP BY 1
ORDER BY 1;

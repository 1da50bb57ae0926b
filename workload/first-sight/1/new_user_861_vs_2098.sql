-- Among adult new users of drug 861 or 2098 with prior group 98, what is the one-year rate of acute care per 100 person-years?
-- weight: 1
WITH first_fill AS (
    SELECT DISTINCT ON (patient_id) patient_id, drug_id, start_date AS index_date
    FROM medications WHERE drug_id IN (861, 2098)
    ORDER BY patient_id, start_date, drug_id
), person AS (
    SELECT patient_id, MIN(birth_year) AS birth_year, MIN(sex) AS sex, MIN(death_date) AS death_date
    FROM patients GROUP BY patient_id
), cohort AS (
    SELECT f.*, p.sex, EXTRACT(YEAR FROM f.index_date) - p.birth_year AS age,
           LEAST(f.index_date + 365, COALESCE(p.death_date, DATE '2025-12-31'), DATE '2025-12-31') AS censor_date
    FROM first_fill f JOIN person p ON p.patient_id = f.patient_id
    WHERE f.index_date BETWEEN DATE '2015-01-01' AND DATE '2025-06-30'
      AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.dx_group = 98
                    AND e.admit_date BETWEEN f.index_date - 365 AND f.index_date)
      AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.admit_date <= f.index_date - 180)
), followed AS (
    SELECT c.*, (SELECT MIN(e.admit_date) FROM encounters e
                 WHERE e.patient_id = c.patient_id AND e.enc_type IN ('ED', 'IP')
                   AND e.admit_date > c.index_date AND e.admit_date <= c.censor_date) AS event_date
    FROM cohort c
    WHERE c.age >= 18 AND c.censor_date > c.index_date
)
SELECT drug_id, COUNT(*) AS new_users, ROUND(AVG(age), 1) AS mean_age,
       ROUND(100.0 * AVG(CASE WHEN sex = 'F' THEN 1 ELSE 0 END), 1) AS pct_female,
       COUNT(event_date) AS events,
       ROUND(SUM(COALESCE(event_date, censor_date) - index_date) / 365.25, 1) AS person_years,
       ROUND(100 * 365.25 * COUNT(event_date) / SUM(COALESCE(event_date, censor_date) - index_date), 1) AS rate_per_100py
FROM followed
GROUP BY drug_id
ORDER BY drug_id;

-- What is one-year mortality after a first admission for myocardial infarction (group 7), by sex?
-- weight: 2
WITH mi AS (
    SELECT patient_id, MIN(admit_date) AS index_date
    FROM encounters
    WHERE dx_group = 7 AND enc_type = 'IP'
    GROUP BY patient_id
), person AS (
    SELECT patient_id, MIN(sex) AS sex, MIN(death_date) AS death_date
    FROM patients GROUP BY patient_id
)
SELECT p.sex, COUNT(*) AS n,
       SUM(CASE WHEN p.death_date <= mi.index_date + 365 THEN 1 ELSE 0 END) AS deaths,
       ROUND(100.0 * SUM(CASE WHEN p.death_date <= mi.index_date + 365 THEN 1 ELSE 0 END) / COUNT(*), 2) AS mortality_pct
FROM mi JOIN person p ON p.patient_id = mi.patient_id
WHERE mi.index_date < DATE '2026-01-01'
  AND (p.death_date IS NULL OR p.death_date >= mi.index_date)
GROUP BY p.sex
ORDER BY p.sex;

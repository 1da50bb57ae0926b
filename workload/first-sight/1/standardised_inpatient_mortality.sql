-- What is each hospital's observed-to-expected 30-day mortality, standardised for age, sex and recent admission?
-- weight: 1
WITH person AS (
    SELECT patient_id, MIN(birth_year) AS birth_year, MAX(sex) AS sex, MIN(death_date) AS death_date
    FROM patients GROUP BY patient_id
), stays AS (
    SELECT patient_id, hospital_id, admit_date,
           LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, hospital_id) AS previous_admit
    FROM (SELECT DISTINCT patient_id, hospital_id, admit_date FROM encounters WHERE enc_type = 'IP') s
), cases AS (
    SELECT s.hospital_id, p.sex,
           FLOOR((EXTRACT(YEAR FROM s.admit_date) - p.birth_year) / 15.0) AS age_band,
           CASE WHEN s.admit_date - s.previous_admit <= 365 THEN 1 ELSE 0 END AS recent_stay,
           CASE WHEN p.death_date BETWEEN s.admit_date AND s.admit_date + 30 THEN 1 ELSE 0 END AS died
    FROM stays s JOIN person p USING (patient_id)
    WHERE s.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-11-30' AND p.birth_year BETWEEN 1910 AND 2003
), reference AS (
    SELECT sex, age_band, recent_stay, AVG(died) AS risk FROM cases GROUP BY sex, age_band, recent_stay
)
SELECT c.hospital_id, COUNT(*) AS stays, SUM(c.died) AS observed,
       ROUND(CAST(SUM(r.risk) AS NUMERIC), 1) AS expected,
       ROUND(CAST(SUM(c.died) / NULLIF(SUM(r.risk), 0) AS NUMERIC), 2) AS smr
FROM cases c
JOIN reference r ON r.sex = c.sex AND r.age_band = c.age_band AND r.recent_stay = c.recent_stay
GROUP BY c.hospital_id
ORDER BY c.hospital_id;

-- What is the prevalence of group 2 among patients seen in 2025, by ten-year age band and sex?
-- weight: 3
WITH person AS (SELECT patient_id, MIN(birth_year) AS birth_year, MIN(sex) AS sex FROM patients GROUP BY patient_id),
seen AS (SELECT patient_id, MAX(CASE WHEN dx_group = 2 THEN 1 ELSE 0 END) AS is_case FROM encounters
         WHERE admit_date >= '2025-01-01' AND admit_date < '2026-01-01' GROUP BY patient_id)
SELECT FLOOR((2025 - birth_year) / 10) * 10 AS age_band, sex, COUNT(*) AS denominator, SUM(is_case) AS cases,
       ROUND(1000.0 * SUM(is_case) / COUNT(*), 1) AS per_1000
FROM person JOIN seen USING (patient_id) GROUP BY 1, 2 ORDER BY 1, 2;

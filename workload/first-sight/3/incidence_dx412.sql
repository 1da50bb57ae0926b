-- What is the incidence of group 412 per 1,000 person-years of observation, by birth decade?
-- weight: 2
WITH obs AS (
    SELECT patient_id, MIN(admit_date) AS first_seen, MAX(admit_date) AS last_seen,
           MIN(admit_date) FILTER (WHERE dx_group = 412) AS onset
    FROM encounters WHERE admit_date BETWEEN DATE '2011-01-01' AND DATE '2025-12-31'
    GROUP BY patient_id
), born AS (
    SELECT patient_id, MAX(birth_year) AS birth_year FROM patients WHERE birth_year BETWEEN 1920 AND 2025 GROUP BY patient_id
)
SELECT birth_year - birth_year % 10 AS birth_decade, COUNT(*) AS at_risk, COUNT(onset) AS cases,
       ROUND(1000 * 365.25 * COUNT(onset) / SUM(COALESCE(onset, last_seen) - first_seen - 180), 1) AS per_1000_py
FROM obs JOIN born USING (patient_id)
WHERE COALESCE(onset, last_seen) > first_seen + 180
GROUP BY 1
ORDER BY 1;

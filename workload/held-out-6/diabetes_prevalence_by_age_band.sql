-- What share of patients seen in 2025 had a diabetes diagnosis that year, by age band?
-- weight: 2
WITH seen AS (
    SELECT patient_id, MAX(CASE WHEN dx_group = 3 THEN 1 ELSE 0 END) AS diabetes
    FROM encounters
    WHERE admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
    GROUP BY patient_id
), ages AS (
    SELECT patient_id, 2025 - MAX(birth_year) AS age FROM patients GROUP BY patient_id
)
SELECT CASE WHEN age < 18 THEN '00-17' WHEN age < 45 THEN '18-44'
            WHEN age < 65 THEN '45-64' ELSE '65+' END AS age_band,
       COUNT(*) AS denominator, SUM(diabetes) AS cases,
       ROUND(100.0 * SUM(diabetes) / COUNT(*), 2) AS prevalence_pct
FROM seen JOIN ages USING (patient_id)
GROUP BY 1
ORDER BY 1;

-- weight: 2
-- Prevalence of group 201 per 1,000 patients seen in 2024-2025, by ZIP3 with at least 100 patients.
WITH seen AS (
  SELECT patient_id, MAX(CASE WHEN dx_group = 201 THEN 1 ELSE 0 END) AS is_case
  FROM encounters WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), home AS (
  SELECT patient_id, MIN(zip3) AS zip3 FROM patients WHERE zip3 BETWEEN 1 AND 998 GROUP BY patient_id
)
SELECT zip3, COUNT(*) AS denominator, SUM(is_case) AS cases, ROUND(CAST(1000.0 * SUM(is_case) / COUNT(*) AS NUMERIC(24, 10)), 1) AS per_1000
FROM seen JOIN home USING (patient_id)
GROUP BY zip3
HAVING COUNT(*) >= 100
ORDER BY zip3;

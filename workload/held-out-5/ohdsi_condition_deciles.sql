-- weight: 5
-- Persons with group 505 by calendar year, sex and age decile, 2023-2025 (Achilles analysis 404).
WITH rawData AS (
  SELECT EXTRACT(YEAR FROM co.admit_date) AS stratum_2, p.sex AS stratum_3,
         FLOOR((EXTRACT(YEAR FROM co.admit_date) - p.birth_year) / 10.0) AS stratum_4,
         COUNT(DISTINCT p.patient_id) AS count_value
  FROM patients p
  INNER JOIN encounters co ON p.patient_id = co.patient_id
  WHERE co.dx_group = 505 AND co.admit_date >= DATE '2023-01-01' AND co.admit_date <= DATE '2025-12-31'
  GROUP BY 1, 2, 3
)
SELECT 404 AS analysis_id, CAST(stratum_2 AS INTEGER) AS calendar_year, stratum_3 AS gender,
       CAST(stratum_4 AS INTEGER) AS age_decile, count_value
FROM rawData
ORDER BY 2, 3, 4;

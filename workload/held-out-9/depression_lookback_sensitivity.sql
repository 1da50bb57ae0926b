-- How does the number of adult depression patients change with a lookback of 6, 12, 24 or 60 months?
-- weight: 2
WITH latest AS (
  SELECT e.patient_id, MAX(e.admit_date) AS last_dx
  FROM encounters e JOIN patients p ON p.patient_id = e.patient_id
  WHERE (e.dx_code LIKE 'N13%' OR e.dx_code LIKE 'O14%') AND p.birth_year <= 2008 AND p.death_date IS NULL
  GROUP BY e.patient_id
)
SELECT SUM(CASE WHEN last_dx >= DATE '2026-07-01' THEN 1 ELSE 0 END) AS months_6,
       SUM(CASE WHEN last_dx >= DATE '2026-01-01' THEN 1 ELSE 0 END) AS months_12,
       SUM(CASE WHEN last_dx >= DATE '2025-01-01' THEN 1 ELSE 0 END) AS months_24,
       SUM(CASE WHEN last_dx >= DATE '2022-01-01' THEN 1 ELSE 0 END) AS months_60
FROM latest;

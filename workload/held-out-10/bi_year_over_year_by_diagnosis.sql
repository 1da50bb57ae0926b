-- Which diagnosis groups grew most from 2025 to 2026?
-- weight: 1
WITH yearly AS (
  SELECT dx_group, SUM(CASE WHEN admit_date < '2026-01-01' THEN 1 ELSE 0 END) AS last_year, SUM(CASE WHEN admit_date >= '2026-01-01' THEN 1 ELSE 0 END) AS this_year
  FROM encounters WHERE admit_date >= '2025-01-01' AND admit_date < '2027-01-01' GROUP BY dx_group)
SELECT dx_group, last_year, this_year, this_year - last_year AS growth FROM yearly WHERE last_year >= 100 ORDER BY growth DESC, dx_group LIMIT 10;

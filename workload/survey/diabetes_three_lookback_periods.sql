-- How many people have a diabetes code in the last one, three and five years?
-- weight: 12
SELECT w.years, COUNT(DISTINCT e.patient_id) AS n FROM encounters e CROSS JOIN (VALUES (1), (3), (5)) AS w (years)
WHERE e.dx_group = 309 AND e.admit_date > DATE '2025-12-31' - 365 * w.years GROUP BY w.years ORDER BY w.years;

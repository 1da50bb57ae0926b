-- How did each hospital's encounter volume change from quarter to quarter in 2026?
-- weight: 1
WITH q AS (SELECT hospital_id, EXTRACT(QUARTER FROM admit_date) AS qtr, COUNT(*) AS n FROM encounters
  WHERE EXTRACT(YEAR FROM admit_date) = 2026 GROUP BY 1, 2)
SELECT hospital_id, qtr, n, n - LAG(n) OVER (PARTITION BY hospital_id ORDER BY qtr) AS change FROM q ORDER BY hospital_id, qtr;

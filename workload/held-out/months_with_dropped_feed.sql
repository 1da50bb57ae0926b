-- In which months did a hospital send less than half of its usual number of encounters?
-- weight: 3
WITH m AS (SELECT hospital_id, DATE_TRUNC('month', admit_date)::date AS mon, COUNT(*) AS n FROM encounters WHERE admit_date BETWEEN '2023-01-01' AND '2025-12-31' GROUP BY 1, 2)
SELECT hospital_id, mon, n FROM m WHERE n < 0.5 * (SELECT AVG(n) FROM m m2 WHERE m2.hospital_id = m.hospital_id) ORDER BY hospital_id, mon;

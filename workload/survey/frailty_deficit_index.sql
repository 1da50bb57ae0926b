-- How frail are people over 70, counting deficits coded in the last three years?
-- weight: 3
WITH w (dx_group, points) AS (VALUES (78, 7.1), (505, 3.6), (191, 3.2), (510, 2.6), (407, 1.8), (88, 1.1)),
s AS (SELECT patient_id, SUM(points) AS score FROM (SELECT DISTINCT patient_id, dx_group FROM encounters WHERE admit_date >= '2023-01-01') d JOIN w USING (dx_group) GROUP BY patient_id)
SELECT CASE WHEN COALESCE(score, 0) < 5 THEN 'low' WHEN score <= 15 THEN 'intermediate' ELSE 'high' END AS frailty, COUNT(*) AS n
FROM (SELECT DISTINCT patient_id FROM patients WHERE birth_year < 1955) p LEFT JOIN s USING (patient_id) GROUP BY 1 ORDER BY 1;

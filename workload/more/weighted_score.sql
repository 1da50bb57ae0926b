WITH w(dx_group, weight) AS (VALUES (1, 1), (2, 1), (3, 2), (6, 6)), d AS (SELECT DISTINCT patient_id, dx_group FROM encounters), s AS (SELECT patient_id, SUM(weight) score FROM d JOIN w USING (dx_group) GROUP BY 1)
SELECT score, COUNT(*) FROM s GROUP BY 1 ORDER BY 1

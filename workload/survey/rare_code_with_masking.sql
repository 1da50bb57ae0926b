-- How many people have a rare diagnosis at each hospital, with small counts masked?
-- weight: 12
SELECT hospital_id, CASE WHEN COUNT(DISTINCT patient_id) < 11 THEN '<11' ELSE CAST(COUNT(DISTINCT patient_id) AS VARCHAR) END AS n
FROM encounters WHERE dx_group = 73 GROUP BY hospital_id ORDER BY hospital_id;

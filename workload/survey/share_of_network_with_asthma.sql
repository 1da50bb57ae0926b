-- What percentage of the network's people have asthma?
-- weight: 12
SELECT COUNT(DISTINCT patient_id) AS n, ROUND(100.0 * COUNT(DISTINCT patient_id) / (SELECT COUNT(DISTINCT patient_id) FROM patients), 2) AS pct
FROM encounters WHERE dx_group = 201;

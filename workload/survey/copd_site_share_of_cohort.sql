-- What share of the network's COPD patients has each hospital seen?
-- weight: 11
WITH c AS (SELECT DISTINCT hospital_id, patient_id FROM encounters WHERE dx_group = 196), tot AS (SELECT COUNT(DISTINCT patient_id) AS n FROM c)
SELECT hospital_id, COUNT(*) AS people, ROUND(COUNT(*) * 100.0 / tot.n, 1) AS pct FROM c, tot GROUP BY hospital_id, tot.n ORDER BY hospital_id;

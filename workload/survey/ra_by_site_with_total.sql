-- How many people with rheumatoid arthritis are there at each hospital, and in the network without
-- double counting?
-- weight: 12
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM encounters WHERE dx_group = 83 AND admit_date >= '2021-01-01'
GROUP BY ROLLUP (hospital_id) ORDER BY hospital_id NULLS LAST;

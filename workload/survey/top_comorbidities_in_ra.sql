-- Which twenty other diagnosis groups are most common in people with rheumatoid arthritis?
-- weight: 4
SELECT dx_group, COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_group <> 83 AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 83)
GROUP BY dx_group ORDER BY n DESC, dx_group LIMIT 20;

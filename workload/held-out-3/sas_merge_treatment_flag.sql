-- weight: 5
-- How many patients with diagnosis 304 did and did not get drug 3420?
SELECT CASE WHEN b.patient_id IS NULL THEN 0 ELSE 1 END AS rx_flag, COUNT(*) AS freq
FROM (SELECT DISTINCT patient_id
FROM encounters
WHERE dx_group = 304) AS a
LEFT JOIN (SELECT DISTINCT patient_id
FROM medications
WHERE drug_id = 3420) AS b ON a.patient_id = b.patient_id
GROUP BY 1 ORDER BY 1;

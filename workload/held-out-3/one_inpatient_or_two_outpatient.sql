-- weight: 4
-- How many patients have diagnosis 309 in one admission or on two outpatient days?
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM encounters
WHERE dx_group = 309
GROUP BY patient_id
HAVING SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) >= 1 OR COUNT(DISTINCT CASE WHEN enc_type IN ('AV', 'TH') THEN admit_date END) >= 2) t;

-- weight: 7
-- How many patients had diagnosis 520 on three or more days?
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM encounters
WHERE dx_group = 520
GROUP BY patient_id
HAVING COUNT(DISTINCT admit_date) >= 3) t;

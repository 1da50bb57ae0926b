-- weight: 4
-- How many patients meet all three panels: diagnosis 201, an admission since 2020, and drug 93?
SELECT COUNT(*) AS patient_num_count
FROM (SELECT patient_id
FROM (SELECT patient_id, 1 AS panel
FROM encounters
WHERE dx_group = 201
UNION ALL SELECT patient_id, 2
FROM encounters
WHERE enc_type = 'IP' AND admit_date >= DATE '2020-01-01'
UNION ALL SELECT patient_id, 3
FROM medications
WHERE drug_id = 93) x
GROUP BY patient_id
HAVING COUNT(DISTINCT panel) = 3) t;

-- weight: 6
-- How many patients have diagnosis 196 or one of its drugs?
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM encounters
WHERE dx_group = 196
UNION SELECT patient_id
FROM medications
WHERE drug_id IN (178, 1415)) u;

-- weight: 8
-- How many patients have both diagnoses 412 and 93?
SELECT COUNT(*) AS n
FROM (SELECT patient_id
FROM encounters
WHERE dx_group = 412
INTERSECT SELECT patient_id
FROM encounters
WHERE dx_group = 93) both_dx;

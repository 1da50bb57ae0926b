-- weight: 6
-- How many patients have diagnosis 309 since 2021 and drug 477, but neither diagnosis 88 nor 299?
SELECT COUNT(*) AS patient_num_count
FROM ((SELECT patient_id
FROM encounters
WHERE dx_group = 309 AND admit_date >= DATE '2021-01-01'
INTERSECT SELECT patient_id
FROM medications
WHERE drug_id = 477)
EXCEPT SELECT patient_id
FROM encounters
WHERE dx_group IN (88, 299)) t;

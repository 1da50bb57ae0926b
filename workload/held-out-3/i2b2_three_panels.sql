-- weight: 7
-- How many women have diagnosis 98 or 309 and drug 861 or 3335?
SELECT COUNT(*) AS patient_num_count
FROM (SELECT patient_id
FROM encounters
WHERE dx_group IN (98, 309)
INTERSECT SELECT patient_id
FROM medications
WHERE drug_id IN (861, 3335)
INTERSECT SELECT patient_id
FROM patients
WHERE sex = 'F') t;

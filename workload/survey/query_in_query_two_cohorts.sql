-- How many people are in either of two saved queries: treated asthma, or treated COPD?
-- weight: 10
WITH masterid_101 AS (SELECT patient_id FROM encounters WHERE dx_group = 201 INTERSECT SELECT patient_id FROM medications WHERE drug_id IN (93, 1330)),
masterid_102 AS (SELECT patient_id FROM encounters WHERE dx_group = 196 INTERSECT SELECT patient_id FROM medications WHERE drug_id IN (178, 1415))
SELECT COUNT(DISTINCT patient_id) AS patient_num_count FROM (SELECT patient_id FROM masterid_101 UNION ALL SELECT patient_id FROM masterid_102) t;

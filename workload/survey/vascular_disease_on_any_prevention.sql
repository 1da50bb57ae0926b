-- How many people with infarction or stroke are on a statin or an antiplatelet, with no bleed?
-- weight: 13
WITH p1 AS (SELECT patient_id FROM encounters WHERE dx_code LIKE 'O26%' UNION SELECT patient_id FROM encounters WHERE dx_code LIKE 'Y30%'),
p2 AS (SELECT patient_id FROM medications WHERE drug_id IN (1714, 2951) UNION SELECT patient_id FROM medications WHERE drug_id IN (3505, 1884)),
p3 AS (SELECT patient_id FROM encounters WHERE dx_code LIKE 'T18%')
SELECT COUNT(DISTINCT p1.patient_id) AS patient_num_count FROM p1
WHERE EXISTS (SELECT 1 FROM p2 WHERE p2.patient_id = p1.patient_id) AND NOT EXISTS (SELECT 1 FROM p3 WHERE p3.patient_id = p1.patient_id);

-- How many people over 65 with dementia, by code or drug, were admitted last year?
-- weight: 13
WITH dementia AS (SELECT patient_id FROM encounters WHERE dx_group = 78 UNION SELECT patient_id FROM medications WHERE drug_id IN (1201, 2438))
SELECT COUNT(DISTINCT e.patient_id) FROM dementia d JOIN encounters e ON e.patient_id = d.patient_id JOIN patients p ON p.patient_id = d.patient_id
WHERE e.enc_type = 'IP' AND e.admit_date >= '2025-01-01' AND p.birth_year + 65 <= 2025;

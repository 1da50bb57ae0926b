-- How many people match each item of the query on its own?
-- weight: 12
SELECT 'fibrillation' AS item, COUNT(DISTINCT patient_id) AS totalnum FROM encounters WHERE dx_code LIKE 'Y50%'
UNION ALL SELECT 'anticoagulant', COUNT(DISTINCT patient_id) FROM medications WHERE drug_id IN (1799, 3036)
UNION ALL SELECT 'aged 75 or more', COUNT(DISTINCT patient_id) FROM patients WHERE birth_year <= 1950;

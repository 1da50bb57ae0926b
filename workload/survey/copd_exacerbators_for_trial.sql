-- How many people had one COPD admission or two emergency visits since 2023, and take a maintenance
-- inhaler?
-- weight: 13
WITH severe AS (SELECT patient_id FROM encounters WHERE dx_group = 196 AND enc_type = 'IP' AND admit_date >= '2023-01-01'),
moderate AS (SELECT patient_id FROM encounters WHERE dx_group = 196 AND enc_type = 'ED' AND admit_date >= '2023-01-01' GROUP BY patient_id HAVING COUNT(*) > 1),
exac AS (SELECT * FROM severe UNION SELECT * FROM moderate)
SELECT COUNT(*) FROM exac WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (178, 1415));

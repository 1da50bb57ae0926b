-- How many people filled a reliever since 2024 but no controller?
-- weight: 13
SELECT COUNT(*) FROM (SELECT patient_id, BOOL_OR(drug_id = 93) AS reliever, BOOL_OR(drug_id = 1330) AS controller FROM medications WHERE start_date >= '2024-01-01' GROUP BY patient_id) t WHERE reliever AND NOT controller;

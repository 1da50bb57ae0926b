-- How many living people had an infarction over a year ago, were seen last year, and take no
-- anticoagulant?
-- weight: 14
WITH mi AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 299 AND admit_date < '2025-01-01'),
recent AS (SELECT DISTINCT patient_id FROM encounters WHERE admit_date >= '2025-01-01'),
excluded AS (SELECT patient_id FROM medications WHERE drug_id IN (1799, 3036) AND start_date >= '2024-07-01' UNION SELECT patient_id FROM patients WHERE death_date IS NOT NULL)
SELECT COUNT(*) FROM mi JOIN recent r ON r.patient_id = mi.patient_id LEFT JOIN excluded x ON x.patient_id = mi.patient_id WHERE x.patient_id IS NULL;

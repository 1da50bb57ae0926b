-- weight: 4
-- How many records and people does each concept in the study's sets have?
SELECT 'condition' AS domain_id, dx_group AS concept_id, COUNT(*) AS record_count, COUNT(DISTINCT patient_id) AS person_count
FROM encounters WHERE dx_group IN (88, 299, 510, 191) GROUP BY dx_group
UNION ALL
SELECT 'drug', drug_id, COUNT(*), COUNT(DISTINCT patient_id) FROM medications WHERE drug_id IN (1031, 3505, 1884) GROUP BY drug_id
ORDER BY 1, 2;

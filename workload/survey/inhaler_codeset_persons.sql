-- How many people and records match the inhaler concept set?
-- weight: 11
WITH Codesets AS (SELECT 0 AS codeset_id, 93 AS concept_id UNION ALL SELECT 0, 1330 UNION ALL SELECT 0, 178 UNION ALL SELECT 1, 1415)
SELECT COUNT(DISTINCT de.patient_id) AS person_count, COUNT(*) AS record_count
FROM medications de JOIN Codesets cs ON (de.drug_id = cs.concept_id AND cs.codeset_id = 0);

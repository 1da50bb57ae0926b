-- weight: 5
-- Record and person counts for each condition of a concept set.
WITH codesets AS (
  SELECT 0 AS codeset_id, c.concept_id FROM (VALUES (294), (289), (284), (279), (274)) AS c (concept_id)
)
SELECT cs.concept_id, COUNT(*) AS record_count, COUNT(DISTINCT co.patient_id) AS person_count
FROM encounters co
JOIN codesets cs ON (co.dx_group = cs.concept_id AND cs.codeset_id = 0)
GROUP BY cs.concept_id
ORDER BY cs.concept_id;

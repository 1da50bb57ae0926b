-- weight: 5
-- What are the record and person counts of the concept set's conditions?
WITH codesets AS (SELECT *
FROM (VALUES (0, 88), (0, 299), (0, 510), (0, 191), (0, 402)) v (codeset_id, concept_id))
SELECT cs.concept_id, COUNT(*) AS record_count, COUNT(DISTINCT c.patient_id) AS n_patients
FROM encounters c JOIN codesets cs ON (c.dx_group = cs.concept_id AND cs.codeset_id = 0)
GROUP BY cs.concept_id ORDER BY cs.concept_id;

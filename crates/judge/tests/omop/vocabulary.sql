-- A concept set as cohort scripts write it: concepts, their descendants, and exclusions.
WITH codesets AS (
    SELECT 3 AS codeset_id, c.concept_id FROM (
        SELECT DISTINCT i.concept_id FROM (
            SELECT concept_id FROM concept WHERE concept_code IN ('X1', 'X2')
            UNION SELECT c.concept_id FROM concept c JOIN concept_ancestor ca ON c.concept_id = ca.descendant_concept_id
              AND ca.ancestor_concept_id IN (SELECT concept_id FROM concept WHERE concept_name LIKE 'Condition 1,%') AND c.invalid_reason IS NULL) i
        LEFT JOIN (SELECT descendant_concept_id AS concept_id FROM concept_ancestor JOIN concept ON concept_id = ancestor_concept_id
                   WHERE concept_name LIKE 'Condition 6,%') e ON i.concept_id = e.concept_id
        WHERE e.concept_id IS NULL) c
    UNION ALL SELECT 4, concept_id FROM concept WHERE domain_id = 'Drug')
SELECT COUNT(*), COUNT(DISTINCT co.person_id)
FROM public.condition_occurrence co JOIN codesets cs ON co.condition_concept_id = cs.concept_id AND cs.codeset_id = 3;

-- A secret table stands between the public ones.
SELECT c.concept_name, COUNT(DISTINCT d.person_id)
FROM concept_ancestor ca JOIN drug_exposure d ON d.drug_concept_id = ca.descendant_concept_id
JOIN concept c ON c.concept_id = ca.ancestor_concept_id
WHERE c.concept_class_id = 'Ingredient' AND LOWER(c.concept_name) LIKE 'drug 2_,%' GROUP BY 1;

-- Names for a column with a small domain, and for a list.
SELECT g.concept_name, r.concept_name, COUNT(*)
FROM person p JOIN concept g ON g.concept_id = p.gender_concept_id LEFT JOIN concept r ON r.concept_id = p.race_concept_id
WHERE p.race_concept_id IN (8527, 8516, 5) GROUP BY 1, 2;

-- Names for any concept, before and after grouping.
SELECT c.concept_id, c.concept_name, COUNT(*) FROM procedure_occurrence p JOIN concept c ON c.concept_id = p.procedure_concept_id GROUP BY 1, 2;

SELECT c.concept_name, t.n
FROM (SELECT drug_concept_id, COUNT(*) AS n FROM drug_exposure GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7) t
LEFT JOIN concept c ON c.concept_id = t.drug_concept_id AND c.concept_class_id = 'ATC';

-- Source codes, by way of their mapping.
SELECT COUNT(*) FROM condition_occurrence o JOIN concept_relationship r ON r.concept_id_2 = o.condition_concept_id
JOIN concept s ON s.concept_id = r.concept_id_1 WHERE r.relationship_id = 'Maps to' AND s.vocabulary_id = 'ICD10CM' AND s.concept_code LIKE 'X1%';

SELECT COUNT(*), COUNT(*) FILTER (WHERE measurement_concept_id NOT IN (SELECT concept_id FROM concept WHERE concept_name ILIKE '%RENAL%' OR concept_code = 'X3'))
FROM measurement m WHERE NOT EXISTS (SELECT 1 FROM concept c WHERE c.concept_id = m.measurement_source_concept_id AND c.concept_id <> 0);

-- Public rows alone.
SELECT vocabulary_id, standard_concept, COUNT(*), COUNT(DISTINCT domain_id), MIN(concept_name), MAX(valid_end_date), SUM(concept_id), AVG(concept_id)
FROM concept GROUP BY 1, 2;

SELECT c.concept_name, (SELECT COUNT(*) FROM concept_ancestor a WHERE a.ancestor_concept_id = c.concept_id AND a.min_levels_of_separation > 0),
       (SELECT MAX(concept_id_2) FROM concept_relationship r WHERE r.concept_id_1 = c.concept_id AND relationship_id = 'Is a')
FROM concept c WHERE c.domain_id = 'Device' ORDER BY c.invalid_reason DESC NULLS LAST, c.concept_name LIMIT 9 OFFSET 2;

SELECT concept_id, invalid_reason, RANK() OVER (ORDER BY concept_code DESC) FROM (SELECT * FROM concept ORDER BY invalid_reason, concept_id DESC LIMIT 20) t;

SELECT a.concept_id, b.concept_id FROM (SELECT concept_id FROM concept WHERE domain_id = 'Gender') a
FULL JOIN (SELECT concept_id FROM concept WHERE concept_id BETWEEN 8510 AND 8540) b ON a.concept_id = b.concept_id;

SELECT COUNT(*) FROM concept WHERE concept_id / 3.0 > 3000 AND (concept_name = 'White' OR NOT standard_concept = 'S' OR UPPER(concept_name) = 'CLAIM');

SELECT concept_id FROM concept WHERE domain_id = 'Visit' AND concept_id IN (SELECT visit_concept_id FROM visit_occurrence)
EXCEPT SELECT concept_id FROM concept_synonym;

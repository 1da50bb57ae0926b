-- A fifth of the drugs have a concept that the vocabulary lacks.
SELECT c.concept_id, c.concept_name, c.valid_end_date, COUNT(*) FROM drug_exposure d JOIN concept c ON c.concept_id = d.drug_concept_id
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1;

SELECT c.concept_id, c.concept_name AS name, c.invalid_reason, t.n
FROM (SELECT drug_concept_id, COUNT(*) AS n FROM drug_exposure GROUP BY 1) t LEFT JOIN concept c ON c.concept_id = t.drug_concept_id
ORDER BY t.n DESC, t.drug_concept_id LIMIT 4;

SELECT c.concept_class_id, c.concept_name, p.gender_concept_id, AVG(days_supply)
FROM concept c, drug_exposure d, person p WHERE c.concept_id = d.drug_concept_id AND p.person_id = d.person_id
GROUP BY d.drug_concept_id, 1, 2, 3 HAVING COUNT(*) > 1 ORDER BY 1 DESC, 2, 3;

SELECT m.concept_name, u.concept_name, t.n
FROM (SELECT measurement_concept_id, unit_concept_id, COUNT(*) AS n FROM measurement GROUP BY 1, 2) t
JOIN concept m ON m.concept_id = t.measurement_concept_id LEFT JOIN concept u ON u.concept_id = t.unit_concept_id;

SELECT concept_name, COUNT(*) FROM condition_occurrence JOIN concept ON concept_id = condition_concept_id
GROUP BY concept_id, 1 ORDER BY 2 DESC, concept_id LIMIT 5;

-- The parties can list these codes, so a LIMIT meets no unknown one.
SELECT concept_name, COUNT(*) FROM drug_exposure JOIN concept ON concept_id = drug_concept_id WHERE vocabulary_id = 'RxNorm'
GROUP BY concept_id, 1 ORDER BY 2 DESC, concept_id LIMIT 3;

-- These are looked up by the parties. The column has few values; or several codes may have one name; or unknown codes would count.
SELECT concept_name, COUNT(*) FROM person JOIN concept ON concept_id = gender_concept_id GROUP BY concept_id, 1;

-- by the parties
SELECT concept_class_id, COUNT(*) FROM drug_exposure JOIN concept ON concept_id = drug_concept_id GROUP BY 1;

-- by the parties
SELECT concept_class_id, SUM(COUNT(*)) OVER () FROM drug_exposure JOIN concept ON concept_id = drug_concept_id GROUP BY concept_id, 1;

SELECT drug_concept_id, concept_name, COUNT(*) FROM drug_exposure LEFT JOIN concept ON concept_id = drug_concept_id
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 4 OFFSET 2;

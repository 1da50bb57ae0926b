-- People with any sinusitis, by gender, with the concepts found by name.
SELECT p.gender_concept_id, COUNT(DISTINCT p.person_id) AS people
FROM person p
JOIN condition_occurrence co ON co.person_id = p.person_id
WHERE co.condition_concept_id IN (
    SELECT concept_id FROM concept WHERE domain_id = 'Condition' AND concept_name LIKE '%inusitis%')
GROUP BY 1
ORDER BY 1

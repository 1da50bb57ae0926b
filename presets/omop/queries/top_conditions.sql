-- The conditions that most people have had.
SELECT c.concept_name, t.people
FROM (SELECT condition_concept_id, COUNT(DISTINCT person_id) AS people
      FROM condition_occurrence GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5) t
JOIN concept c ON c.concept_id = t.condition_concept_id
WHERE c.domain_id = 'Condition'
ORDER BY 2 DESC, 1

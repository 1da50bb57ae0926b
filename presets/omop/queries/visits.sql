-- Visits and their length, by kind.
SELECT c.concept_name AS kind, COUNT(*) AS visits, COUNT(DISTINCT v.person_id) AS people,
       AVG(v.visit_end_date - v.visit_start_date) AS mean_days
FROM visit_occurrence v JOIN concept c ON c.concept_id = v.visit_concept_id
WHERE c.domain_id = 'Visit'
GROUP BY 1
ORDER BY 1

-- People with an emergency or inpatient visit, and those who died within a year of one.
SELECT COUNT(DISTINCT v.person_id) AS people, COUNT(DISTINCT d.person_id) AS died
FROM visit_occurrence v
LEFT JOIN death d ON d.person_id = v.person_id AND d.death_date BETWEEN v.visit_start_date AND v.visit_start_date + 365
WHERE v.visit_concept_id IN (9201, 9203)

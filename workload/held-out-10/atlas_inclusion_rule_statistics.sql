-- How many index events meet each combination of three inclusion rules (ATLAS)?
-- weight: 1
WITH qualified_events AS (
  SELECT person_id, start_date FROM (
    SELECT co.patient_id AS person_id, co.admit_date AS start_date,
           ROW_NUMBER() OVER (PARTITION BY co.patient_id ORDER BY co.admit_date, co.encounter_id) AS ordinal
    FROM encounters co WHERE co.dx_group IN (SELECT 10 AS concept_id UNION ALL SELECT 11)) e WHERE e.ordinal = 1),
inclusion_events AS (
  SELECT 0 AS inclusion_rule_id, qe.person_id FROM qualified_events qe JOIN patients p ON p.patient_id = qe.person_id
  WHERE EXTRACT(YEAR FROM qe.start_date) - p.birth_year >= 40 GROUP BY qe.person_id
  UNION ALL
  SELECT 1, qe.person_id FROM qualified_events qe JOIN medications a ON a.patient_id = qe.person_id AND a.drug_id IN (70, 77)
   AND a.start_date >= qe.start_date AND a.start_date <= qe.start_date + 90 * INTERVAL '1 day' GROUP BY qe.person_id HAVING COUNT(a.drug_id) >= 1
  UNION ALL
  SELECT 2, qe.person_id FROM qualified_events qe LEFT JOIN encounters a ON a.patient_id = qe.person_id AND a.enc_type = 'IP'
   AND a.admit_date >= qe.start_date - 365 * INTERVAL '1 day' AND a.admit_date < qe.start_date GROUP BY qe.person_id HAVING COUNT(a.encounter_id) = 0)
SELECT inclusion_rule_mask, COUNT(*) AS person_count FROM (
  SELECT q.person_id, COALESCE(SUM(CASE i.inclusion_rule_id WHEN 0 THEN 1 WHEN 1 THEN 2 WHEN 2 THEN 4 END), 0) AS inclusion_rule_mask
  FROM qualified_events q LEFT JOIN inclusion_events i ON i.person_id = q.person_id GROUP BY q.person_id) mg
GROUP BY inclusion_rule_mask ORDER BY inclusion_rule_mask;

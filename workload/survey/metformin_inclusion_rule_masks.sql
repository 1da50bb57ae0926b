-- Inclusion rule statistics for first metformin use: prior diabetes, no prior insulin.
-- weight: 1
WITH qualified_events AS (
  SELECT person_id, 1 AS event_id, start_date FROM (
    SELECT patient_id AS person_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date) AS ordinal FROM medications WHERE drug_id = 3335) P WHERE P.ordinal = 1
), Inclusion_0 AS (
  SELECT 0 AS inclusion_rule_id, p.person_id, p.event_id FROM qualified_events p
  JOIN encounters A ON A.patient_id = p.person_id AND A.admit_date >= p.start_date - 365 AND A.admit_date <= p.start_date AND A.dx_group = 309
  GROUP BY p.person_id, p.event_id HAVING COUNT(A.encounter_id) >= 1
), Inclusion_1 AS (
  SELECT 1 AS inclusion_rule_id, p.person_id, p.event_id FROM qualified_events p
  LEFT JOIN medications A ON A.patient_id = p.person_id AND A.start_date < p.start_date AND A.drug_id = 477
  GROUP BY p.person_id, p.event_id HAVING COUNT(A.drug_id) = 0
), inclusion_events AS (SELECT * FROM Inclusion_0 UNION ALL SELECT * FROM Inclusion_1)
SELECT inclusion_rule_mask, COUNT(*) AS person_count FROM (
  SELECT Q.person_id, Q.event_id, CAST(SUM(COALESCE(POWER(CAST(2 AS BIGINT), I.inclusion_rule_id), 0)) AS BIGINT) AS inclusion_rule_mask
  FROM qualified_events Q LEFT JOIN inclusion_events I ON I.person_id = Q.person_id AND I.event_id = Q.event_id GROUP BY Q.person_id, Q.event_id) MG
GROUP BY inclusion_rule_mask ORDER BY 1;

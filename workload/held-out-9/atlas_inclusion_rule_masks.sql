-- How many first users of the target drug satisfy each combination of the two inclusion rules?
-- weight: 1
WITH qualified_events AS (
  SELECT patient_id AS person_id, MIN(start_date) AS start_date FROM medications WHERE drug_id IN (7) GROUP BY patient_id
), inclusion_events AS (
  SELECT 0 AS inclusion_rule_id, Q.person_id
  FROM qualified_events Q
  JOIN encounters A ON A.patient_id = Q.person_id AND A.dx_group IN (1) AND A.admit_date >= Q.start_date - 365 AND A.admit_date <= Q.start_date
  GROUP BY Q.person_id HAVING COUNT(A.encounter_id) >= 1
  UNION ALL
  SELECT 1 AS inclusion_rule_id, Q.person_id
  FROM qualified_events Q
  LEFT JOIN encounters A ON A.patient_id = Q.person_id AND A.enc_type = 'IP' AND A.admit_date >= Q.start_date - 180 AND A.admit_date <= Q.start_date - 1
  GROUP BY Q.person_id HAVING COUNT(A.encounter_id) = 0
)
SELECT inclusion_rule_mask, COUNT(*) AS person_count
FROM (SELECT Q.person_id, CAST(SUM(COALESCE(POWER(2, I.inclusion_rule_id), 0)) AS BIGINT) AS inclusion_rule_mask
      FROM qualified_events Q LEFT JOIN inclusion_events I ON I.person_id = Q.person_id
      GROUP BY Q.person_id) MG
GROUP BY inclusion_rule_mask
ORDER BY inclusion_rule_mask;

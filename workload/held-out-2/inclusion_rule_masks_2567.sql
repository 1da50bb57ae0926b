-- Inclusion rule statistics for starters of drug 2567: an earlier diagnosis, adult age, and no recent admission.
-- weight: 2
WITH qualified_events AS (
    SELECT patient_id AS person_id, MIN(start_date) AS start_date FROM medications WHERE drug_id = 2567 GROUP BY patient_id
), inclusion_events AS (
    SELECT DISTINCT q.person_id, 0 AS rule_id FROM qualified_events q
    JOIN encounters e ON e.patient_id = q.person_id AND e.dx_group = 412 AND e.admit_date BETWEEN q.start_date - 180 AND q.start_date
    UNION ALL
    SELECT DISTINCT q.person_id, 1 FROM qualified_events q
    JOIN patients p ON p.patient_id = q.person_id WHERE EXTRACT(YEAR FROM q.start_date) - p.birth_year >= 18
    UNION ALL
    SELECT q.person_id, 2 FROM qualified_events q
    LEFT JOIN encounters e ON e.patient_id = q.person_id AND e.enc_type = 'IP' AND e.admit_date BETWEEN q.start_date - 30 AND q.start_date - 1
    GROUP BY q.person_id HAVING COUNT(e.encounter_id) = 0
)
SELECT inclusion_rule_mask, COUNT(*) AS person_count
FROM (SELECT q.person_id, CAST(SUM(COALESCE(POWER(2, i.rule_id), 0)) AS BIGINT) AS inclusion_rule_mask
      FROM qualified_events q LEFT JOIN inclusion_events i ON i.person_id = q.person_id GROUP BY q.person_id) m
GROUP BY inclusion_rule_mask ORDER BY inclusion_rule_mask;

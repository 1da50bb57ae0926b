-- How many people have a heart failure code that is inpatient, or is followed by a diuretic within
-- 30 days?
-- weight: 10
WITH E AS (SELECT patient_id AS person_id, encounter_id AS event_id, admit_date AS start_date, enc_type FROM encounters WHERE dx_group IN (304))
SELECT COUNT(DISTINCT person_id) FROM (
  SELECT E.person_id, E.event_id FROM E INNER JOIN (
    SELECT 0 AS index_id, person_id, event_id FROM E WHERE enc_type = 'IP'
    UNION ALL SELECT 1, p.person_id, p.event_id FROM E p JOIN medications A ON A.patient_id = p.person_id AND A.drug_id IN (3420) AND A.start_date >= p.start_date AND A.start_date <= p.start_date + 30
    GROUP BY p.person_id, p.event_id HAVING COUNT(*) >= 1) CQ ON E.person_id = CQ.person_id AND E.event_id = CQ.event_id
  GROUP BY E.person_id, E.event_id HAVING COUNT(index_id) > 0) G;

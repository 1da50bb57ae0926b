-- How many people have an epilepsy code with at least one more in the next 365 days?
-- weight: 10
SELECT COUNT(DISTINCT person_id) FROM (
  SELECT 0 AS index_id, cc.person_id, cc.event_id
  FROM (SELECT P.person_id, P.event_id
        FROM (SELECT patient_id AS person_id, encounter_id AS event_id, admit_date AS start_date FROM encounters WHERE dx_group = 294) P
        JOIN (SELECT patient_id AS person_id, admit_date AS start_date FROM encounters WHERE dx_group = 294) A
          ON A.person_id = P.person_id AND A.start_date >= (P.start_date + 1 * INTERVAL '1 day') AND A.start_date <= (P.start_date + 365 * INTERVAL '1 day')) cc
  GROUP BY cc.person_id, cc.event_id HAVING COUNT(cc.event_id) >= 1) CQ;

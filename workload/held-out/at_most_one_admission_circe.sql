-- How many insulin starters had at most one admission in the year before?
-- weight: 10
SELECT COUNT(*) FROM (SELECT p.person_id FROM (SELECT patient_id AS person_id, MIN(start_date) AS start_date FROM medications WHERE drug_id IN (477) GROUP BY patient_id) p
  LEFT JOIN (SELECT vo.patient_id AS person_id, vo.encounter_id AS event_id, vo.admit_date AS start_date FROM encounters vo WHERE vo.enc_type = 'IP') A
    ON A.person_id = p.person_id AND A.start_date >= (p.start_date + -365 * INTERVAL '1 day') AND A.start_date <= (p.start_date + 0 * INTERVAL '1 day')
  GROUP BY p.person_id HAVING COUNT(A.event_id) <= 1) CQ;

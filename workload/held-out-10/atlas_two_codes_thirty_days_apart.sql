-- How many persons have a second diagnosis of group 5 between 30 and 365 days after an earlier one (ATLAS)?
-- weight: 2
SELECT COUNT(DISTINCT p.person_id) AS person_count
FROM (SELECT patient_id AS person_id, encounter_id AS event_id, admit_date AS start_date FROM encounters WHERE dx_group = 5) p
JOIN (SELECT patient_id AS person_id, admit_date AS start_date FROM encounters WHERE dx_group = 5) a
  ON a.person_id = p.person_id AND a.start_date >= p.start_date + 30 * INTERVAL '1 day' AND a.start_date <= p.start_date + 365 * INTERVAL '1 day';

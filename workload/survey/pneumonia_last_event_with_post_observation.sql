-- How many people's latest pneumonia has 30 days of observation after it?
-- weight: 10
SELECT COUNT(*) AS person_count FROM (
  SELECT E.person_id, E.start_date, OP.observation_period_end_date, ROW_NUMBER() OVER (PARTITION BY E.person_id ORDER BY E.sort_date DESC, E.event_id) AS ordinal
  FROM (SELECT C.patient_id AS person_id, C.encounter_id AS event_id, C.admit_date AS start_date, C.admit_date AS sort_date FROM (SELECT co.* FROM encounters co WHERE co.dx_group = 88) C) E
  JOIN (SELECT patient_id AS person_id, MAX(admit_date + COALESCE(length_of_stay, 0)) AS observation_period_end_date FROM encounters GROUP BY patient_id) OP ON E.person_id = OP.person_id) P
WHERE P.ordinal = 1 AND (P.start_date + 30 * INTERVAL '1 day') <= P.observation_period_end_date;

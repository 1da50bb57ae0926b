-- How many people's first biologic comes with two or more earlier arthritis codes?
-- weight: 10
WITH qualified_events AS (SELECT * FROM (SELECT de.patient_id AS person_id, de.start_date, ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date ASC) AS event_id FROM medications de WHERE de.drug_id IN (2353, 2354)) QE WHERE QE.event_id = 1)
SELECT COUNT(*) AS person_count FROM qualified_events Q JOIN (
  SELECT p.person_id, p.event_id FROM qualified_events p JOIN encounters A ON A.patient_id = p.person_id AND A.admit_date <= (p.start_date + 0 * INTERVAL '1 day') WHERE A.dx_group = 83
  GROUP BY p.person_id, p.event_id HAVING COUNT(DISTINCT A.admit_date) >= 2) AC ON AC.person_id = Q.person_id AND AC.event_id = Q.event_id;

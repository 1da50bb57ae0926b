-- How many people's first direct anticoagulant has no warfarin in the 183 days before it?
-- weight: 11
WITH primary_events AS (SELECT C.person_id, C.ordinal AS event_id, C.start_date FROM (
  SELECT de.patient_id AS person_id, de.start_date, ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date, de.hospital_id) AS ordinal FROM medications de WHERE de.drug_id IN (3036)) C WHERE C.ordinal = 1)
SELECT COUNT(DISTINCT pe.person_id) FROM primary_events pe JOIN (
  SELECT 0 AS index_id, p.person_id, p.event_id FROM primary_events p LEFT JOIN (
    SELECT p.person_id, p.event_id FROM primary_events p JOIN (SELECT patient_id AS person_id, start_date FROM medications WHERE drug_id IN (1799)) A
      ON A.person_id = p.person_id AND A.start_date >= (p.start_date + -183 * INTERVAL '1 day') AND A.start_date <= (p.start_date + -1 * INTERVAL '1 day')) cc
  ON p.person_id = cc.person_id AND p.event_id = cc.event_id GROUP BY p.person_id, p.event_id HAVING COUNT(cc.event_id) = 0) AC ON AC.person_id = pe.person_id AND AC.event_id = pe.event_id;

-- How many adults have an SSRI fill with depression in the 60 days before and no schizophrenia ever
-- before?
-- weight: 10
WITH qe AS (
  SELECT de.patient_id AS person_id, ROW_NUMBER() OVER (PARTITION BY de.patient_id ORDER BY de.start_date) AS event_id, de.start_date FROM medications de WHERE de.drug_id = 2567)
SELECT COUNT(DISTINCT G.person_id) FROM (
  SELECT E.person_id, E.event_id FROM qe E INNER JOIN (
    SELECT 0 AS index_id, p.person_id, p.event_id FROM qe p JOIN encounters A ON A.patient_id = p.person_id AND A.dx_group = 412 AND A.admit_date >= (p.start_date + -60 * INTERVAL '1 day') AND A.admit_date <= p.start_date GROUP BY p.person_id, p.event_id
    UNION ALL
    SELECT 1, p.person_id, p.event_id FROM qe p LEFT JOIN encounters A ON A.patient_id = p.person_id AND A.dx_group = 181 AND A.admit_date <= p.start_date GROUP BY p.person_id, p.event_id HAVING COUNT(A.encounter_id) = 0
    UNION ALL
    SELECT 2, e.person_id, e.event_id FROM qe e JOIN patients P ON P.patient_id = e.person_id WHERE EXTRACT(YEAR FROM e.start_date) - P.birth_year >= 18 GROUP BY e.person_id, e.event_id
  ) CQ ON E.person_id = CQ.person_id AND E.event_id = CQ.event_id GROUP BY E.person_id, E.event_id HAVING COUNT(index_id) = 3) G;

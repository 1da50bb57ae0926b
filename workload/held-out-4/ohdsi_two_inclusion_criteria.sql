-- weight: 3
-- How many first users of drug 1714 had diagnosis 520 in the year before and no stay in the month before?
WITH qualified_events AS (
  SELECT person_id, start_date FROM (
    SELECT patient_id AS person_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date) AS ordinal
    FROM medications WHERE drug_id = 1714) P WHERE ordinal = 1)
SELECT COUNT(*) AS person_count FROM (
  SELECT CQ.person_id FROM (
    SELECT 0 AS index_id, p.person_id FROM qualified_events p
    JOIN encounters A ON A.patient_id = p.person_id AND A.dx_group = 520 AND A.admit_date >= p.start_date - 365 AND A.admit_date <= p.start_date
    GROUP BY p.person_id HAVING COUNT(A.encounter_id) >= 1
    UNION ALL
    SELECT 1, p.person_id FROM qualified_events p
    LEFT JOIN encounters A ON A.patient_id = p.person_id AND A.enc_type = 'IP' AND A.admit_date >= p.start_date - 30 AND A.admit_date < p.start_date
    GROUP BY p.person_id HAVING COUNT(A.encounter_id) = 0) CQ
  GROUP BY CQ.person_id HAVING COUNT(index_id) = 2) G;

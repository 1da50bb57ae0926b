-- weight: 4
-- How many people had drug 3335 since 2018 with diagnosis 309 in the 180 days before?
SELECT COUNT(DISTINCT C.person_id) AS person_count, COUNT(*) AS event_count
FROM (SELECT de.patient_id AS person_id, de.start_date FROM medications de WHERE de.drug_id IN (3335)) C
WHERE C.start_date >= DATE '2018-01-01' AND EXISTS (
  SELECT 1 FROM encounters A WHERE A.patient_id = C.person_id AND A.dx_group IN (309)
    AND A.admit_date >= (C.start_date + -180 * INTERVAL '1 day') AND A.admit_date <= (C.start_date + 0 * INTERVAL '1 day'));

-- weight: 4
-- How many people had 365 days of observation before their first drug 861?
SELECT COUNT(*) AS person_count
FROM (SELECT patient_id AS person_id, MIN(start_date) AS start_date FROM medications WHERE drug_id = 861 GROUP BY patient_id) E
JOIN (SELECT patient_id AS person_id, MIN(admit_date) AS op_start, MAX(admit_date) AS op_end FROM encounters GROUP BY patient_id) OP
  ON E.person_id = OP.person_id AND E.start_date >= OP.op_start AND E.start_date <= OP.op_end
WHERE (OP.op_start + 365 * INTERVAL '1 day') <= E.start_date;

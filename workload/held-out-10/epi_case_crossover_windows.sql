-- Among first emergency visits for group 19, who had a fill of drug 56 in the hazard window, and who in the control window?
-- weight: 1
WITH cases AS (SELECT patient_id, MIN(admit_date) AS event_date FROM encounters WHERE enc_type = 'ED' AND dx_group = 19 GROUP BY patient_id),
windows AS (
  SELECT c.patient_id,
         MAX(CASE WHEN c.event_date - m.start_date BETWEEN 1 AND 30 THEN 1 ELSE 0 END) AS hazard,
         MAX(CASE WHEN c.event_date - m.start_date BETWEEN 91 AND 120 THEN 1 ELSE 0 END) AS control
  FROM cases c LEFT JOIN medications m ON m.patient_id = c.patient_id AND m.drug_id = 56 GROUP BY c.patient_id)
SELECT hazard, control, COUNT(*) AS n FROM windows GROUP BY hazard, control ORDER BY hazard, control;

-- Among new users of drug 14 versus drug 21, how many were admitted within 180 days?
-- weight: 2
WITH ranked AS (SELECT patient_id, drug_id, start_date,
    ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn FROM medications WHERE drug_id IN (14, 21)),
cohort AS (SELECT * FROM ranked WHERE rn = 1 AND start_date BETWEEN DATE '2018-01-01' AND DATE '2026-06-30'),
outcome AS (SELECT c.patient_id, c.drug_id, MIN(e.admit_date) - c.start_date AS days_to_event
  FROM cohort c LEFT JOIN encounters e ON e.patient_id = c.patient_id AND e.enc_type = 'IP'
    AND e.admit_date > c.start_date AND e.admit_date <= c.start_date + 180
  GROUP BY c.patient_id, c.drug_id, c.start_date)
SELECT drug_id, COUNT(*) AS new_users, COUNT(days_to_event) AS events, SUM(COALESCE(days_to_event, 180)) AS person_days
FROM outcome GROUP BY drug_id ORDER BY drug_id;

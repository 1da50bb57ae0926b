-- Among new users of drug 861 versus 2098, how many are hospitalised within 180 days?
WITH first_fill AS (
  SELECT DISTINCT ON (patient_id) patient_id, drug_id, start_date
  FROM medications WHERE drug_id IN (861, 2098)
  ORDER BY patient_id, start_date, drug_id
), cohort AS (
  SELECT f.* FROM first_fill f
  WHERE f.start_date BETWEEN DATE '2015-01-01' AND DATE '2025-06-30'
    AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.admit_date <= f.start_date - 365)
)
SELECT c.drug_id, COUNT(DISTINCT c.patient_id) AS new_users, COUNT(DISTINCT o.patient_id) AS hospitalised
FROM cohort c
LEFT JOIN encounters o ON o.patient_id = c.patient_id AND o.enc_type = 'IP'
                      AND o.admit_date > c.start_date AND o.admit_date <= c.start_date + 180
GROUP BY c.drug_id
ORDER BY c.drug_id;

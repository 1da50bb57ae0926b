-- In what setting were people last seen before they died?
-- weight: 3
SELECT enc_type, COUNT(*) AS n FROM (
  SELECT e.enc_type, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date DESC, e.enc_type) AS rn
  FROM encounters e JOIN patients p ON p.patient_id = e.patient_id WHERE p.death_date IS NOT NULL AND e.admit_date <= p.death_date) t
WHERE rn = 1 GROUP BY enc_type ORDER BY enc_type;

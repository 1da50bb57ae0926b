-- Which setting follows which, over COPD visits?
-- weight: 3
SELECT prev_type, enc_type, COUNT(*) AS n FROM (
  SELECT enc_type, LAG(enc_type) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, enc_type) AS prev_type FROM encounters WHERE dx_group = 196) t
WHERE prev_type IS NOT NULL GROUP BY prev_type, enc_type ORDER BY prev_type, enc_type;

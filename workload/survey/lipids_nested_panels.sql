-- How many women with high lipids since 2020 also have hypertension?
-- weight: 12
SELECT COUNT(DISTINCT patient_id) AS patient_num_count FROM patients
WHERE sex = 'F' AND patient_id IN (
  SELECT patient_id FROM encounters WHERE dx_group = 520 AND admit_date >= '2020-01-01' AND patient_id IN (
    SELECT patient_id FROM encounters WHERE dx_group = 98 GROUP BY patient_id) GROUP BY patient_id);

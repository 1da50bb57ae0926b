-- How many sepsis stays have a broad antibiotic started during the stay?
-- weight: 10
SELECT COUNT(*) AS stays FROM encounters e
WHERE e.dx_group = 186 AND e.enc_type = 'IP' AND EXISTS (
  SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.hospital_id = e.hospital_id AND m.drug_id IN (348, 1585)
    AND m.start_date BETWEEN e.admit_date AND e.admit_date + e.length_of_stay);

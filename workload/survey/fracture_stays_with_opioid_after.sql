-- How many fracture visits were followed by an opioid within a week, by setting?
-- weight: 11
SELECT enc_type, COUNT(*) AS visits FROM encounters WHERE dx_group = 505 AND EXISTS (
  SELECT 1 FROM medications m WHERE m.patient_id = encounters.patient_id AND m.drug_id = 946 AND m.start_date >= encounters.admit_date AND m.start_date - 7 <= encounters.admit_date) GROUP BY enc_type;

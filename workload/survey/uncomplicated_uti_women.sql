-- How many women under 65 had an outpatient urinary infection, with no diabetes or kidney code
-- before and no delivery within nine months?
-- weight: 12
SELECT COUNT(DISTINCT u.patient_id) FROM encounters u JOIN patients p ON p.patient_id = u.patient_id AND p.hospital_id = u.hospital_id
WHERE u.dx_group = 191 AND u.enc_type IN ('AV', 'TH') AND p.sex = 'F' AND EXTRACT(YEAR FROM u.admit_date) - p.birth_year < 65 AND NOT EXISTS (
  SELECT 1 FROM encounters x WHERE x.patient_id = u.patient_id AND ((x.dx_group IN (309, 407) AND x.admit_date <= u.admit_date) OR (x.dx_group = 289 AND x.admit_date BETWEEN u.admit_date AND u.admit_date + 270)));

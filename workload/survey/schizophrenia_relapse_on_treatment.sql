-- How many people had an acute schizophrenia visit that followed a clinic visit at which treatment
-- had already begun?
-- weight: 10
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a WHERE a.dx_group = 181 AND a.enc_type IN ('IP', 'ED') AND EXISTS (
  SELECT 1 FROM encounters v WHERE v.patient_id = a.patient_id AND v.enc_type = 'AV' AND v.admit_date < a.admit_date AND EXISTS (
    SELECT 1 FROM medications m WHERE m.patient_id = v.patient_id AND m.drug_id IN (433, 1670) AND m.start_date <= v.admit_date));

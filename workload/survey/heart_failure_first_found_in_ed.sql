-- How many people had their first heart failure diagnosis in the emergency department?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e
WHERE e.dx_group = 304 AND e.enc_type = 'ED'
  AND e.admit_date = (SELECT MIN(x.admit_date) FROM encounters x WHERE x.patient_id = e.patient_id AND x.dx_group = 304);

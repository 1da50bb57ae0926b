-- How many people had no visit of any kind in the year before an infarction admission?
-- weight: 10
SELECT COUNT(DISTINCT mi.patient_id) FROM encounters mi WHERE mi.dx_group = 299 AND mi.enc_type = 'IP'
  AND mi.patient_id NOT IN (SELECT v.patient_id FROM encounters v WHERE v.patient_id = mi.patient_id AND v.admit_date < mi.admit_date AND v.admit_date >= mi.admit_date - 365);

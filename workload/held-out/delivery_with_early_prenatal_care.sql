-- How many deliveries had at least four clinic visits in the 270 days before?
-- weight: 10
SELECT COUNT(*) FROM (SELECT d.patient_id, d.admit_date FROM encounters d JOIN encounters v ON v.patient_id = d.patient_id AND v.enc_type = 'AV' AND v.admit_date < d.admit_date AND v.admit_date + 270 >= d.admit_date
  WHERE d.dx_group = 289 AND d.enc_type = 'IP' GROUP BY d.patient_id, d.admit_date HAVING COUNT(DISTINCT v.admit_date) >= 4) t;

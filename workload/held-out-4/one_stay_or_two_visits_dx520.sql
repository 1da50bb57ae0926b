-- weight: 4
-- How many patients have one stay, or two outpatient visits 30 days apart, for diagnosis 520?
SELECT COUNT(*) AS cases FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 520 AND enc_type = 'IP'
  UNION
  SELECT patient_id FROM encounters WHERE dx_group = 520 AND enc_type IN ('AV', 'TH')
  GROUP BY patient_id HAVING MAX(admit_date) - MIN(admit_date) >= 30) c;

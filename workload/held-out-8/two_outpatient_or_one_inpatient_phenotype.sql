-- How many patients meet the group 3 phenotype of one inpatient stay or two ambulatory visits 30 days apart?
-- weight: 2
SELECT COUNT(*) AS cases FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 3 AND enc_type = 'IP'
  UNION
  SELECT patient_id FROM encounters WHERE dx_group = 3 AND enc_type IN ('AV', 'TH')
  GROUP BY patient_id HAVING MAX(admit_date) - MIN(admit_date) >= 30) c;

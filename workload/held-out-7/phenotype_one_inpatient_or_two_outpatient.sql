-- How many patients meet the case definition for group 6: one admission, or two outpatient visits at least 30 days apart?
-- weight: 2
WITH inpt AS (
  SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 6 AND enc_type = 'IP'
), outpt AS (
  SELECT patient_id FROM encounters
  WHERE dx_group = 6 AND enc_type IN ('AV', 'TH')
  GROUP BY patient_id
  HAVING MAX(admit_date) - MIN(admit_date) >= 30
)
SELECT COUNT(*) AS cases
FROM (SELECT patient_id FROM inpt UNION SELECT patient_id FROM outpt) c;

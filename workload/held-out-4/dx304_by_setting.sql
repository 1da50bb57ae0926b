-- weight: 5
-- How many patients with diagnosis 304 were seen overall, in clinic, in emergency and as inpatients?
SELECT COUNT(DISTINCT patient_id) AS total,
       COUNT(DISTINCT patient_id) FILTER (WHERE enc_type = 'AV') AS clinic,
       COUNT(DISTINCT patient_id) FILTER (WHERE enc_type = 'ED') AS emergency,
       COUNT(DISTINCT patient_id) FILTER (WHERE enc_type = 'IP') AS inpatient
FROM encounters WHERE dx_group = 304;

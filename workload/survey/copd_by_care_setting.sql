-- How many people with COPD were seen in each kind of setting?
-- weight: 13
SELECT COUNT(DISTINCT patient_id) AS any_setting,
       COUNT(DISTINCT CASE WHEN enc_type = 'IP' THEN patient_id END) AS inpatient,
       COUNT(DISTINCT CASE WHEN enc_type = 'ED' THEN patient_id END) AS emergency,
       COUNT(DISTINCT CASE WHEN enc_type IN ('AV', 'TH') THEN patient_id END) AS outpatient
FROM encounters WHERE dx_group = 196;

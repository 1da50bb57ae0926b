-- Patients with any of four uncommon diagnosis groups, by group and care setting.
-- weight: 4
SELECT dx_group,
       COUNT(DISTINCT patient_id) AS any_setting,
       COUNT(DISTINCT CASE WHEN enc_type = 'IP' THEN patient_id END) AS inpatient,
       COUNT(DISTINCT CASE WHEN enc_type = 'ED' THEN patient_id END) AS emergency
FROM encounters
WHERE dx_group IN (17, 142, 266, 471)
GROUP BY dx_group
ORDER BY dx_group;

-- How many people's last back pain visit came after their last opioid fill?
-- weight: 10
SELECT COUNT(*) AS patient_num_count FROM
 (SELECT patient_id AS patient_num, MAX(start_date) AS temporal_start_date FROM medications WHERE drug_id = 946 GROUP BY patient_id) e1,
 (SELECT patient_id AS patient_num, MAX(admit_date) AS temporal_start_date FROM encounters WHERE dx_code LIKE 'E42%' GROUP BY patient_id) e2
WHERE e1.patient_num = e2.patient_num AND e1.temporal_start_date < e2.temporal_start_date;

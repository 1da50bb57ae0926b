-- weight: 2
-- How many patients had diagnosis 309, its drug within 30 days, then an emergency visit within 180 more?
SELECT COUNT(DISTINCT e1.patient_id) AS patient_num_count
FROM (SELECT patient_id, admit_date FROM encounters WHERE dx_group = 309) e1
JOIN (SELECT patient_id, start_date FROM medications WHERE drug_id IN (3335, 477)) e2
  ON e2.patient_id = e1.patient_id AND e2.start_date BETWEEN e1.admit_date AND e1.admit_date + 30
JOIN (SELECT patient_id, admit_date FROM encounters WHERE enc_type = 'ED') e3
  ON e3.patient_id = e2.patient_id AND e3.admit_date > e2.start_date AND e3.admit_date <= e2.start_date + 180;

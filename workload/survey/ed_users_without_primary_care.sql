-- What share of each hospital's 2025 emergency patients had no clinic visit anywhere in 2024?
-- weight: 4
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS ed_patients, COUNT(DISTINCT e.patient_id) - COUNT(DISTINCT c.patient_id) AS unattached
FROM encounters e LEFT JOIN encounters c ON c.patient_id = e.patient_id AND c.enc_type = 'AV' AND c.admit_date BETWEEN '2024-01-01' AND '2024-12-31'
WHERE e.enc_type = 'ED' AND e.admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY e.hospital_id ORDER BY e.hospital_id;

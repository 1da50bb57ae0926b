-- How many people had a back pain clinic visit in 2024 after a year with no back pain visit and no
-- opioid?
-- weight: 12
SELECT COUNT(DISTINCT i.patient_id) FROM encounters i
LEFT JOIN encounters p ON p.patient_id = i.patient_id AND p.dx_group = 93 AND p.admit_date BETWEEN i.admit_date - 365 AND i.admit_date - 1
LEFT JOIN medications o ON o.patient_id = i.patient_id AND o.drug_id = 946 AND o.start_date BETWEEN i.admit_date - 365 AND i.admit_date - 1
WHERE i.dx_group = 93 AND i.enc_type = 'AV' AND i.admit_date BETWEEN '2024-01-01' AND '2024-12-31' AND p.patient_id IS NULL AND o.patient_id IS NULL;

-- How many people with COPD from the rural postal areas have had a telehealth visit?
-- weight: 10
SELECT COUNT(DISTINCT p.patient_id) FROM patients p JOIN encounters c ON c.patient_id = p.patient_id JOIN encounters t ON t.patient_id = p.patient_id
WHERE CAST(p.zip3 AS VARCHAR) LIKE '24%' AND c.dx_group = 196 AND t.enc_type = 'TH';

-- How many people diagnosed with heart failure before July 2024 were alive on that day?
-- weight: 13
SELECT COUNT(DISTINCT patient_id) FROM encounters e WHERE dx_code LIKE 'O46%' AND admit_date < '2024-07-01' AND NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date < '2024-07-01');

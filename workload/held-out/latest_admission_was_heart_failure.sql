-- For how many people was the most recent admission for heart failure?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e WHERE e.enc_type = 'IP' AND e.dx_group = 304 AND NOT EXISTS (SELECT 1 FROM encounters l WHERE l.patient_id = e.patient_id AND l.enc_type = 'IP' AND l.admit_date > e.admit_date);

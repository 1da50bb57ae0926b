-- How many clinic pneumonia visits had no admission in the week either side?
-- weight: 11
SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, admit_date FROM encounters WHERE dx_group = 88 AND enc_type IN ('AV', 'TH')) c
WHERE NOT EXISTS (SELECT 1 FROM encounters i WHERE i.patient_id = c.patient_id AND i.enc_type = 'IP' AND ABS(i.admit_date - c.admit_date) <= 7);

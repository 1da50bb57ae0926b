-- How many people with hypertension had three or more clinic visits of any kind in the last two
-- years?
-- weight: 13
SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 98) c
WHERE (SELECT COUNT(*) FROM encounters v WHERE v.patient_id = c.patient_id AND v.enc_type = 'AV' AND v.admit_date >= DATE '2024-01-01') >= 3;

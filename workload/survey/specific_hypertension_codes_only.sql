-- How many people have a hypertension code more specific than the bare category, other than the
-- unspecified ones?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code LIKE 'E62_%' AND dx_code NOT LIKE '%9' AND enc_type != 'TH';

-- How many patients had a diagnosis in group 12 in the last two years?
-- weight: 4
SELECT COUNT(DISTINCT patient_id) AS patients FROM encounters WHERE dx_group = 12 AND admit_date >= DATE '2025-01-01';

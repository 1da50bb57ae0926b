-- weight: 5
-- How many patients have ever had a diagnosis in group 412?
SELECT COUNT(DISTINCT patient_id) AS n_patients FROM encounters WHERE dx_group = 412;

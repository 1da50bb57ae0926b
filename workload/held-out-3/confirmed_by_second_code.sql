-- weight: 4
-- How many patients have two codes of group 201 from 30 to 730 days apart?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND b.admit_date BETWEEN a.admit_date + 30 AND a.admit_date + 730
WHERE a.dx_group = 201 AND b.dx_group = 201;

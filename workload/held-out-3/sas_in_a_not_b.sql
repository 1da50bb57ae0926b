-- weight: 4
-- How many users of drug 861 have no diagnosis 98?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM medications AS a
LEFT JOIN encounters AS b ON a.patient_id = b.patient_id AND b.dx_group = 98
WHERE a.drug_id = 861 AND b.patient_id IS NULL;

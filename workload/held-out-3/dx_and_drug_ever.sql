-- weight: 9
-- How many patients have both diagnosis 201 and drug 93?
SELECT COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
WHERE e.dx_group = 201 AND m.drug_id = 93;

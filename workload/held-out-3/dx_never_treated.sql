-- weight: 7
-- How many patients with diagnosis 520 never had either usual drug?
SELECT COUNT(DISTINCT e.patient_id) AS n_patients
FROM encounters e
WHERE e.dx_group = 520
AND NOT EXISTS (SELECT 1
FROM medications m
WHERE m.patient_id = e.patient_id AND m.drug_id IN (1714, 2951));

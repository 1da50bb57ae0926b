-- weight: 6
-- How many patients with diagnosis 201 since 2019 never filled either of its drugs?
SELECT COUNT(DISTINCT e.patient_id) AS n FROM encounters e
WHERE e.dx_group = 201 AND e.admit_date >= DATE '2019-01-01'
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (93, 1330));

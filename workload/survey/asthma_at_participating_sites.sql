-- How many people with asthma and an inhaler are there at the five participating hospitals?
-- weight: 15
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e, medications m
WHERE e.patient_id = m.patient_id AND e.hospital_id IN (8, 15, 4, 11, 18) AND e.dx_group = 201 AND m.drug_id IN (93, 1330) AND e.admit_date >= '2021-01-01' AND m.start_date >= '2021-01-01';

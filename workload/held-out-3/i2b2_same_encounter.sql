-- weight: 4
-- How many patients had diagnosis 412 and drug 2567 or 3804 in the same encounter?
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM (SELECT patient_id, encounter_id
FROM encounters
WHERE dx_group = 412
INTERSECT SELECT patient_id, encounter_id
FROM medications
WHERE drug_id IN (2567, 3804)) t;

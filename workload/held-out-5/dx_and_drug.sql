-- weight: 5
-- How many patients have both a group 93 diagnosis and a fill of drug 946 or 2183?
SELECT COUNT(DISTINCT e.patient_id) AS n
FROM encounters e
JOIN medications m ON m.patient_id = e.patient_id
WHERE e.dx_group = 93 AND m.drug_id IN (946, 2183);

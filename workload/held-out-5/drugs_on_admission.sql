-- weight: 5
-- The ten drugs most often ordered on admissions for group 201.
SELECT m.drug_id, COUNT(*) AS orders
FROM encounters e
JOIN medications m ON m.patient_id = e.patient_id AND m.encounter_id = e.encounter_id
WHERE e.enc_type = 'IP' AND e.dx_group = 201
GROUP BY m.drug_id
ORDER BY orders DESC, m.drug_id
LIMIT 10;

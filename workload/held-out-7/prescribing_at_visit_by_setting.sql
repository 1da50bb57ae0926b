-- How often does a visit for group 9 lead to a linked prescription, by setting?
-- weight: 1
SELECT e.enc_type, COUNT(DISTINCT e.encounter_id) AS visits, COUNT(DISTINCT m.encounter_id) AS visits_with_rx
FROM encounters e
LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.encounter_id = e.encounter_id
WHERE e.dx_group = 9 AND e.admit_date >= DATE '2022-01-01'
GROUP BY e.enc_type
ORDER BY e.enc_type;

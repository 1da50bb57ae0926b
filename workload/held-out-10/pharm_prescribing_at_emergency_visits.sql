-- What share of emergency visits led to a prescription of an opioid, by hospital?
-- weight: 2
SELECT e.hospital_id, COUNT(DISTINCT e.encounter_id) AS ed_visits, COUNT(DISTINCT m.encounter_id) AS with_opioid
FROM encounters e LEFT JOIN medications m ON m.encounter_id = e.encounter_id AND m.drug_id IN (77, 84, 91)
WHERE e.enc_type = 'ED' AND e.admit_date >= '2025-01-01' GROUP BY e.hospital_id ORDER BY e.hospital_id;

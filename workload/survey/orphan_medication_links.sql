-- What share of each hospital's fills names an encounter that does not exist?
-- weight: 3
SELECT m.hospital_id, COUNT(*) AS linked_fills, SUM(CASE WHEN e.encounter_id IS NULL THEN 1 ELSE 0 END) AS orphans
FROM medications m LEFT JOIN (SELECT DISTINCT patient_id, encounter_id FROM encounters) e ON e.patient_id = m.patient_id AND e.encounter_id = m.encounter_id
WHERE m.encounter_id IS NOT NULL GROUP BY m.hospital_id ORDER BY m.hospital_id;

-- How many 2026 prescriptions lack an encounter link, or point to an encounter we do not have, by hospital?
-- weight: 1
SELECT m.hospital_id, COUNT(*) AS prescriptions,
       SUM(CASE WHEN m.encounter_id IS NULL THEN 1 ELSE 0 END) AS unlinked,
       SUM(CASE WHEN m.encounter_id IS NOT NULL AND e.encounter_id IS NULL THEN 1 ELSE 0 END) AS orphaned
FROM medications m
LEFT JOIN encounters e ON e.encounter_id = m.encounter_id
WHERE m.start_date BETWEEN DATE '2026-01-01' AND DATE '2026-12-31'
GROUP BY m.hospital_id
ORDER BY m.hospital_id;

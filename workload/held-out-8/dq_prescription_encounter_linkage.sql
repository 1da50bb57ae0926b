-- How many prescriptions have no encounter link, a broken link or a link to another hospital?
-- weight: 1
SELECT m.hospital_id, COUNT(*) AS prescriptions,
       SUM(CASE WHEN m.encounter_id IS NULL THEN 1 ELSE 0 END) AS unlinked,
       SUM(CASE WHEN m.encounter_id IS NOT NULL AND e.encounter_id IS NULL THEN 1 ELSE 0 END) AS orphaned,
       SUM(CASE WHEN e.hospital_id <> m.hospital_id THEN 1 ELSE 0 END) AS other_site
FROM medications m LEFT JOIN encounters e ON e.encounter_id = m.encounter_id AND e.patient_id = m.patient_id
GROUP BY m.hospital_id ORDER BY m.hospital_id;

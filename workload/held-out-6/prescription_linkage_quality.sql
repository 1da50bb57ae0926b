-- How many of each site's prescriptions since 2025 are unlinked, orphaned or linked to another hospital's encounter?
-- weight: 1
SELECT m.hospital_id, COUNT(*) AS prescriptions,
       SUM(CASE WHEN m.encounter_id IS NULL THEN 1 ELSE 0 END) AS unlinked,
       SUM(CASE WHEN m.encounter_id IS NOT NULL AND e.encounter_id IS NULL THEN 1 ELSE 0 END) AS orphaned,
       SUM(CASE WHEN e.hospital_id <> m.hospital_id THEN 1 ELSE 0 END) AS other_hospital
FROM medications m
LEFT JOIN encounters e ON e.patient_id = m.patient_id AND e.encounter_id = m.encounter_id
WHERE m.start_date >= DATE '2025-01-01'
GROUP BY m.hospital_id
ORDER BY m.hospital_id;

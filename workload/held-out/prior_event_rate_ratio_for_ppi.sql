-- Pneumonia in the year before and after a first proton pump inhibitor, against the same round a
-- first statin.
-- weight: 1
WITH arms AS (SELECT 'ppi' AS arm, patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 2737 GROUP BY patient_id
  UNION ALL SELECT 'statin', patient_id, MIN(start_date) FROM medications WHERE drug_id = 1714 AND patient_id NOT IN (SELECT patient_id FROM medications WHERE drug_id = 2737) GROUP BY patient_id)
SELECT arm, COUNT(DISTINCT a.patient_id) AS n, COUNT(*) FILTER (WHERE e.admit_date < t0) AS events_before, COUNT(*) FILTER (WHERE e.admit_date > t0) AS events_after
FROM arms a LEFT JOIN encounters e ON e.patient_id = a.patient_id AND e.dx_group = 88 AND e.admit_date BETWEEN t0 - 365 AND t0 + 365
WHERE NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = a.patient_id AND p.death_date < t0 + 365) GROUP BY arm ORDER BY arm;

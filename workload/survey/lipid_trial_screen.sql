-- How many people aged 40 to 75 with high lipids take a statin and never had a stroke or
-- infarction?
-- weight: 12
SELECT COUNT(DISTINCT p.patient_id) AS eligible
FROM patients p
WHERE p.birth_year BETWEEN 1950 AND 1985
  AND EXISTS (SELECT * FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 520)
  AND EXISTS (SELECT * FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id IN (1714, 2951) AND m.start_date >= '2024-01-01')
  AND NOT EXISTS (SELECT * FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group IN (299, 510))
  AND NOT EXISTS (SELECT * FROM patients d WHERE d.patient_id = p.patient_id AND d.death_date IS NOT NULL);

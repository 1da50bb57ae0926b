-- How many living adults aged 40-75 have diagnosis 520 and have never had drug 1714?
SELECT COUNT(DISTINCT p.patient_id) AS eligible
FROM patients p
WHERE 2025 - p.birth_year BETWEEN 40 AND 75
  AND p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 520)
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id = 1714)
  AND NOT EXISTS (SELECT 1 FROM patients d WHERE d.patient_id = p.patient_id AND d.death_date IS NOT NULL);

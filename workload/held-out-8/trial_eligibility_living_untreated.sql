-- How many living patients aged 40 to 75 with recent diagnosis group 2 have had no drug 14 and no recent admission, by site?
-- weight: 3
SELECT p.hospital_id, COUNT(DISTINCT p.patient_id) AS eligible
FROM patients p
WHERE p.death_date IS NULL AND 2026 - p.birth_year BETWEEN 40 AND 75
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 2 AND e.admit_date >= DATE '2025-01-01')
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id = 14)
  AND NOT EXISTS (SELECT 1 FROM encounters h WHERE h.patient_id = p.patient_id AND h.enc_type = 'IP' AND h.admit_date >= DATE '2026-07-01')
GROUP BY p.hospital_id ORDER BY p.hospital_id;

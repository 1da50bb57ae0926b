-- How many living patients aged 60 or older had a clinic visit in 2026 with no admission that year and no immunosuppressant in the last six months?
-- weight: 2
SELECT COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
WHERE p.birth_year <= 1966 AND p.death_date IS NULL
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.enc_type = 'AV' AND e.admit_date >= DATE '2026-01-01')
  AND NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.enc_type = 'IP' AND e.admit_date >= DATE '2026-01-01')
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND m.drug_id IN (28, 29, 280, 287)
                  AND m.start_date >= DATE '2026-12-31' - INTERVAL '6 months');

-- By site, how many living adults aged 40-80 have two group 201 visit days since 2023, no 2025 admission and no drug 1330?
-- weight: 2
SELECT p.hospital_id, COUNT(DISTINCT p.patient_id) AS eligible
FROM patients p
WHERE 2026 - p.birth_year BETWEEN 40 AND 80
  AND p.patient_id IN (SELECT patient_id FROM encounters
                       WHERE dx_group = 201 AND admit_date >= DATE '2023-01-01'
                       GROUP BY patient_id HAVING COUNT(DISTINCT admit_date) >= 2)
  AND p.patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL)
  AND p.patient_id NOT IN (SELECT patient_id FROM medications WHERE drug_id = 1330)
  AND NOT EXISTS (SELECT 1 FROM encounters h
                  WHERE h.patient_id = p.patient_id AND h.enc_type = 'IP' AND h.admit_date >= DATE '2025-01-01')
GROUP BY p.hospital_id
ORDER BY eligible DESC, p.hospital_id;

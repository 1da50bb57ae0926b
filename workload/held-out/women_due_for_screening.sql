-- How many women aged 50 to 74 with a clinic visit last year have no breast cancer, by hospital?
-- weight: 13
SELECT p.hospital_id, COUNT(DISTINCT p.patient_id) AS n FROM patients p
WHERE p.sex = 'F' AND 2025 - p.birth_year BETWEEN 50 AND 74 AND p.death_date IS NULL
  AND EXISTS (SELECT 1 FROM encounters v WHERE v.patient_id = p.patient_id AND v.hospital_id = p.hospital_id AND v.enc_type = 'AV' AND v.admit_date >= '2025-01-01')
  AND NOT EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id = p.patient_id AND c.dx_group = 397) GROUP BY p.hospital_id ORDER BY 1;

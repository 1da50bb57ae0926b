-- weight: 5
-- Patients seen for group 520 in 2025 who have never had either usual drug, by hospital.
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS naive_patients
FROM encounters e
WHERE e.dx_group = 520 AND e.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (1714, 2951))
GROUP BY e.hospital_id
ORDER BY e.hospital_id;

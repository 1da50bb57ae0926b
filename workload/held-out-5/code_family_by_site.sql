-- weight: 5
-- Patients with an E62 code in 2024-2025, at each hospital.
SELECT hospital_id, COUNT(DISTINCT patient_id) AS patients
FROM encounters
WHERE dx_code LIKE 'E62%' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-31'
GROUP BY hospital_id
ORDER BY hospital_id;

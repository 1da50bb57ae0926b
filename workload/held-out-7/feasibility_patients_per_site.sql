-- How many patients with diagnosis groups 8 or 9 has each hospital seen in the last two years?
-- weight: 4
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n_patients, COUNT(*) AS n_visits
FROM encounters
WHERE dx_group IN (8, 9)
  AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2026-12-31'
GROUP BY hospital_id
ORDER BY hospital_id;

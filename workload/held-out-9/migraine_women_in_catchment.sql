-- How many women aged 18 to 45 near our study sites had a migraine visit in the last three years and no pregnancy visit in the last year, by ZIP area?
-- weight: 2
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS n_patients
FROM patients p
WHERE p.sex = 'F' AND p.birth_year BETWEEN 1981 AND 2008 AND p.death_date IS NULL
  AND p.zip3 IN (230, 231, 232, 233, 234, 235, 236)
  AND p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 10 AND admit_date >= DATE '2024-01-01')
  AND p.patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_group BETWEEN 176 AND 196 AND admit_date >= DATE '2026-01-01')
GROUP BY p.zip3
ORDER BY p.zip3;

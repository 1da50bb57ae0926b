-- Prevalence of diagnosis group 3 per 1,000 patients by three-digit ZIP.
-- weight: 2
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS population, COUNT(DISTINCT c.patient_id) AS cases,
       ROUND(1000.0 * COUNT(DISTINCT c.patient_id) / COUNT(DISTINCT p.patient_id), 1) AS per_1000
FROM patients p
LEFT JOIN (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 3 AND admit_date >= DATE '2024-01-01') c
  ON c.patient_id = p.patient_id
WHERE p.zip3 IS NOT NULL
GROUP BY p.zip3
HAVING COUNT(DISTINCT p.patient_id) >= 100
ORDER BY p.zip3;

-- weight: 3
-- How many living patients with two visits for diagnosis 309 have not been seen since mid-2024?
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM encounters GROUP BY patient_id
  HAVING SUM(CASE WHEN dx_group = 309 THEN 1 ELSE 0 END) >= 2 AND MAX(admit_date) < DATE '2024-07-01') c
WHERE NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = c.patient_id AND p.death_date IS NOT NULL);

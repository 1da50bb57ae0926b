-- What share of each area's patients had a preventable admission in 2025?
-- weight: 2
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS residents, COUNT(DISTINCT e.patient_id) AS admitted
FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND e.enc_type = 'IP' AND e.dx_group IN (2, 6, 12, 22)
  AND e.admit_date BETWEEN '2025-01-01' AND '2025-12-31'
GROUP BY p.zip3 ORDER BY p.zip3;

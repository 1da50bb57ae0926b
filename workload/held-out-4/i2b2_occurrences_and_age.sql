-- weight: 5
-- How many people born by 1960 had diagnosis 98 more than twice in 2017-2025?
SELECT COUNT(DISTINCT p.patient_id) AS patient_num_count FROM patients p
WHERE p.birth_year <= 1960 AND p.patient_id IN (
  SELECT f.patient_id FROM encounters f
  WHERE f.dx_group IN (98) AND (f.admit_date >= '2017-01-01' AND f.admit_date <= '2025-12-31')
  GROUP BY f.patient_id HAVING COUNT(*) > 2);

-- weight: 3
-- How many providers at each hospital have seen five or more patients with diagnosis 98?
SELECT hospital_id, COUNT(*) AS providers FROM (
  SELECT hospital_id, provider_id FROM encounters WHERE dx_group = 98 AND provider_id IS NOT NULL
  GROUP BY hospital_id, provider_id HAVING COUNT(DISTINCT patient_id) >= 5) t
GROUP BY hospital_id ORDER BY hospital_id;

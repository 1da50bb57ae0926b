-- How many different stroke patients do the three hospitals with the most of them cover together?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 510 AND hospital_id IN (
  SELECT hospital_id FROM encounters WHERE dx_group = 510 GROUP BY hospital_id ORDER BY COUNT(DISTINCT patient_id) DESC, hospital_id LIMIT 3);

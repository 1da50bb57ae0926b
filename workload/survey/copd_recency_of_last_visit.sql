-- In which year were people with COPD last seen for anything?
-- weight: 11
SELECT EXTRACT(YEAR FROM last_seen) AS yr, COUNT(*) AS n FROM (
  SELECT v.patient_id, MAX(v.admit_date) AS last_seen FROM encounters v WHERE EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id = v.patient_id AND c.dx_group = 196) GROUP BY v.patient_id) t GROUP BY 1 ORDER BY 1 DESC;

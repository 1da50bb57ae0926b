-- How often is a clinic visit with the same provider as the one before, by hospital?
-- weight: 3
SELECT hospital_id, COUNT(*) AS visits, ROUND(AVG(CASE WHEN provider_id = prev THEN 1.0 ELSE 0.0 END), 3) AS sequential_continuity FROM (
  SELECT hospital_id, provider_id, LAG(provider_id) OVER (PARTITION BY patient_id, hospital_id ORDER BY admit_date, encounter_id) AS prev FROM encounters WHERE enc_type = 'AV' AND provider_id IS NOT NULL) t
WHERE prev IS NOT NULL GROUP BY hospital_id ORDER BY hospital_id;

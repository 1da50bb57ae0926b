-- Does treatment within 90 days of a first diagnosis 98 differ by race?
WITH dx AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 98 GROUP BY patient_id),
r AS (SELECT patient_id, COALESCE(MAX(race), 'unknown') AS race FROM patients GROUP BY patient_id),
treated AS (
  SELECT DISTINCT dx.patient_id FROM dx JOIN medications m ON m.patient_id = dx.patient_id
  WHERE m.drug_id IN (861, 2098) AND m.start_date - dx.dx_date BETWEEN 0 AND 90
)
SELECT r.race, COUNT(*) AS diagnosed, COUNT(t.patient_id) AS treated, ROUND(100.0 * COUNT(t.patient_id) / COUNT(*), 1) AS pct
FROM dx JOIN r ON r.patient_id = dx.patient_id LEFT JOIN treated t ON t.patient_id = dx.patient_id
GROUP BY r.race
HAVING COUNT(*) >= 11
ORDER BY r.race;

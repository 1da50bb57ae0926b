-- Outpatient follow-up within 14 days of discharge in 2025, by race.
-- weight: 1
WITH d AS (
  SELECT i.encounter_id, p.race, COUNT(o.encounter_id) AS visits
  FROM encounters i
  JOIN patients p ON p.patient_id = i.patient_id AND p.hospital_id = i.hospital_id
  LEFT JOIN encounters o ON o.patient_id = i.patient_id AND o.enc_type IN ('AV', 'TH')
   AND o.admit_date - (i.admit_date + i.length_of_stay) BETWEEN 1 AND 14
  WHERE i.enc_type = 'IP' AND i.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  GROUP BY i.encounter_id, p.race
)
SELECT COALESCE(race, 'unknown') AS race, COUNT(*) AS discharges, COUNT(*) FILTER (WHERE visits > 0) AS followed_up
FROM d
GROUP BY 1
ORDER BY 1;

-- How many F-code discharges had outpatient follow-up within 7 and 30 days, by year?
-- weight: 1
WITH d AS (SELECT patient_id, encounter_id, admit_date + length_of_stay AS discharged FROM encounters
  WHERE enc_type = 'IP' AND dx_code LIKE 'F%' AND length_of_stay IS NOT NULL),
f AS (SELECT d.encounter_id, d.discharged, MIN(o.admit_date - d.discharged) AS gap
  FROM d LEFT JOIN encounters o ON o.patient_id = d.patient_id AND o.enc_type IN ('AV', 'TH') AND o.admit_date > d.discharged
  GROUP BY d.encounter_id, d.discharged)
SELECT EXTRACT(YEAR FROM discharged) AS yr, COUNT(*) AS discharges, COUNT(CASE WHEN gap <= 7 THEN 1 END) AS within_7, COUNT(CASE WHEN gap <= 30 THEN 1 END) AS within_30
FROM f WHERE discharged < DATE '2026-12-01' GROUP BY 1 ORDER BY 1;

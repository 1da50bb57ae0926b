-- How many people have more than two distinct urinary infection facts in the date range?
-- weight: 11
SELECT COUNT(DISTINCT t.patient_num) AS patient_num_count FROM (
  SELECT f.patient_id AS patient_num, 0 AS panel_count FROM encounters f
  WHERE f.dx_code LIKE 'J14%' AND (f.admit_date >= TIMESTAMP '2018-01-01 00:00:00' AND f.admit_date <= TIMESTAMP '2025-06-30 23:59:59')
  GROUP BY f.patient_id HAVING COUNT(DISTINCT CAST(f.hospital_id AS VARCHAR) || '|' || CAST(f.encounter_id AS VARCHAR)) > 2) t;

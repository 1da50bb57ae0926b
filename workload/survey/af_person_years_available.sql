-- How many people with fibrillation are there, and how many years of follow-up after diagnosis in
-- all?
-- weight: 10
SELECT COUNT(*) AS people, ROUND(SUM(last_seen - dx) / 365.25) AS person_years FROM (
  SELECT a.patient_id, MIN(a.admit_date) AS dx, MAX(v.admit_date) AS last_seen FROM encounters a JOIN encounters v ON v.patient_id = a.patient_id WHERE a.dx_group = 515 AND v.admit_date <= '2025-12-31' GROUP BY a.patient_id) t;

-- Of patients ever diagnosed with group 515, how many were seen for anything in the last 18 months?
-- weight: 4
SELECT COUNT(*) AS ever_diagnosed, COUNT(r.patient_id) AS still_in_care
FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 515) c
LEFT JOIN (SELECT DISTINCT patient_id FROM encounters WHERE admit_date >= DATE '2025-12-31' - INTERVAL '18 months') r
  ON r.patient_id = c.patient_id;

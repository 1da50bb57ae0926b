-- If one in ten eligible people with back pain enrols, how many would each hospital bring per
-- month?
-- weight: 11
SELECT hospital_id, COUNT(DISTINCT patient_id) AS eligible, ROUND(COUNT(DISTINCT patient_id) * 0.10 / 24, 2) AS per_month
FROM encounters e WHERE dx_group = 93 AND admit_date BETWEEN '2024-01-01' AND '2025-12-31'
  AND NOT EXISTS (SELECT 1 FROM encounters x WHERE x.patient_id = e.patient_id AND x.dx_group IN (397, 505, 500)) GROUP BY hospital_id ORDER BY eligible DESC, hospital_id;

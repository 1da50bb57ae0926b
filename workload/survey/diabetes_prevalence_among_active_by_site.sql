-- How many people did each hospital see since 2024, and how many of them for diabetes?
-- weight: 14
SELECT hospital_id, COUNT(DISTINCT patient_id) AS active, COUNT(DISTINCT patient_id) FILTER (WHERE dx_group = 309) AS diabetic FROM encounters WHERE admit_date >= '2024-01-01' GROUP BY hospital_id ORDER BY hospital_id;

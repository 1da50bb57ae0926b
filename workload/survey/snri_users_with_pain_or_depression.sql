-- How many SNRI users have back pain, how many depression, and how many neither?
-- weight: 11
SELECT COUNT(DISTINCT m.patient_id) AS users, COUNT(DISTINCT CASE WHEN e.dx_group = 93 THEN m.patient_id END) AS pain, COUNT(DISTINCT CASE WHEN e.dx_group = 412 THEN m.patient_id END) AS depression,
       COUNT(DISTINCT CASE WHEN e.dx_group IS NULL THEN m.patient_id END) AS neither
FROM medications m LEFT JOIN encounters e ON e.patient_id = m.patient_id AND e.dx_group IN (93, 412) WHERE m.drug_id = 3804;

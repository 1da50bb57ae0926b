-- How many people have an epilepsy diagnosis or an antiseizure drug?
-- weight: 14
SELECT COUNT(DISTINCT patient_num) FROM (
  SELECT f.patient_id AS patient_num FROM encounters f WHERE f.dx_group = 294 GROUP BY f.patient_id
  UNION ALL
  SELECT f.patient_id AS patient_num FROM medications f WHERE f.drug_id IN (3590, 732) GROUP BY f.patient_id
) panel_1;

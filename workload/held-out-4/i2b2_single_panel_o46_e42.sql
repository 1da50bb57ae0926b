-- weight: 8
-- How many patients have any O46 or E42 code?
SELECT COUNT(DISTINCT patient_num) AS patient_num_count FROM (
  SELECT f.patient_id AS patient_num FROM encounters f WHERE f.dx_code LIKE 'O46%' GROUP BY f.patient_id
  UNION ALL
  SELECT f.patient_id AS patient_num FROM encounters f WHERE f.dx_code LIKE 'E42%' GROUP BY f.patient_id) t;

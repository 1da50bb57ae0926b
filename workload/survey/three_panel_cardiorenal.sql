-- How many people satisfy all three panels: heart failure, kidney disease and a diuretic?
-- weight: 10
SELECT COUNT(*) AS patient_num_count FROM (
  SELECT patient_num FROM (
    SELECT patient_id AS patient_num, 1 AS panel_count FROM encounters WHERE dx_group = 304
    UNION ALL SELECT patient_id, 2 FROM encounters WHERE dx_group = 407
    UNION ALL SELECT patient_id, 3 FROM medications WHERE drug_id = 3420) t
  GROUP BY patient_num HAVING COUNT(DISTINCT panel_count) = 3) dx;

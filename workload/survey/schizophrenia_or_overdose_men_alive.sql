-- How many living men under 55 have schizophrenia or an overdose?
-- weight: 11
SELECT COUNT(DISTINCT patient_id) AS patient_num_count FROM (
  (SELECT patient_id FROM encounters WHERE dx_group = 181 UNION SELECT patient_id FROM encounters WHERE dx_group = 500)
  INTERSECT SELECT patient_id FROM patients WHERE sex = 'M' AND birth_year > 1970 INTERSECT SELECT patient_id FROM patients WHERE death_date IS NULL) t;

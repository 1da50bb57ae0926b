-- How many people have dementia, and an admission for a urinary infection or pneumonia, and are
-- female?
-- weight: 11
SELECT COUNT(*) AS patient_num_count FROM (SELECT patient_num FROM (
  SELECT DISTINCT patient_id AS patient_num, 1 AS panel FROM encounters WHERE dx_code LIKE 'D66%'
  UNION ALL SELECT DISTINCT patient_id, 2 FROM encounters WHERE (dx_code LIKE 'J14%' OR dx_code LIKE 'E22%') AND enc_type = 'IP'
  UNION ALL SELECT DISTINCT patient_id, 4 FROM patients WHERE sex = 'F') t GROUP BY patient_num HAVING SUM(panel) = 7) q;

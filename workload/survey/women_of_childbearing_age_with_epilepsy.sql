-- How many women aged 18 to 45 have epilepsy and were seen since 2022?
-- weight: 16
SELECT COUNT(*) FROM (
  SELECT patient_id FROM patients WHERE sex = 'F'
  INTERSECT SELECT patient_id FROM patients WHERE birth_year BETWEEN 2025 - 45 AND 2025 - 18
  INTERSECT SELECT patient_id FROM encounters WHERE dx_code LIKE 'N90%'
  INTERSECT SELECT patient_id FROM encounters WHERE admit_date >= '2022-01-01') q;

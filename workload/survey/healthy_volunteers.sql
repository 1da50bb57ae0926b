-- How many people aged 18 to 45, seen since 2023, have no chronic diagnosis and no medication?
-- weight: 11
SELECT COUNT(*) FROM (
  (SELECT patient_id FROM patients WHERE birth_year BETWEEN 1980 AND 2007
   INTERSECT SELECT patient_id FROM encounters WHERE admit_date >= '2023-01-01')
  EXCEPT
  (SELECT patient_id FROM encounters WHERE dx_group IN (98, 309, 520, 201, 412, 304, 515, 196, 407)
   UNION SELECT patient_id FROM medications)) h;

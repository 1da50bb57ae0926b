-- How many people with kidney disease were seen in both halves of 2025?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 407
  AND patient_id IN (SELECT patient_id FROM encounters WHERE admit_date BETWEEN '2025-01-01' AND '2025-06-30')
  AND patient_id IN (SELECT patient_id FROM encounters WHERE admit_date BETWEEN '2025-07-01' AND '2025-12-31');

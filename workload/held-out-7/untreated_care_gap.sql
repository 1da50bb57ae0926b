-- Patients with two or more visits for group 5 since 2023 who have never had drug 35.
-- weight: 1
SELECT COUNT(*) AS untreated_patients
FROM (
  SELECT patient_id FROM encounters
  WHERE dx_group = 5 AND admit_date >= DATE '2023-01-01'
  GROUP BY patient_id
  HAVING COUNT(DISTINCT admit_date) >= 2
) c
WHERE c.patient_id NOT IN (SELECT patient_id FROM medications WHERE drug_id = 35);

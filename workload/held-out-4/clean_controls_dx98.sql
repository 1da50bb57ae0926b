-- weight: 3
-- How many patients with two clinic days since 2022 have no code or drug for diagnosis 98?
SELECT COUNT(*) AS controls FROM (
  SELECT patient_id FROM encounters WHERE enc_type = 'AV' AND admit_date >= DATE '2022-01-01'
  GROUP BY patient_id HAVING COUNT(DISTINCT admit_date) >= 2
  EXCEPT SELECT patient_id FROM encounters WHERE dx_group = 98
  EXCEPT SELECT patient_id FROM medications WHERE drug_id IN (861, 2098)) c;

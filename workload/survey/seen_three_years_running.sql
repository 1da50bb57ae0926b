-- How many people had a clinic visit in each of 2022, 2023 and 2024?
-- weight: 10
SELECT COUNT(*) FROM (
  SELECT patient_id FROM encounters WHERE enc_type = 'AV' AND admit_date BETWEEN '2022-01-01' AND '2024-12-31'
  GROUP BY patient_id HAVING COUNT(DISTINCT EXTRACT(YEAR FROM admit_date)) = 3) loyal;

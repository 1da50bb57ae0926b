-- How many 2025 ED patients had no outpatient visit in 2024 or 2025?
-- weight: 5
SELECT COUNT(*) AS ed_only_patients
FROM (
  SELECT patient_id FROM encounters WHERE enc_type = 'ED' AND admit_date BETWEEN '2025-01-01' AND '2025-12-31'
  EXCEPT
  SELECT patient_id FROM encounters WHERE enc_type IN ('AV', 'TH') AND admit_date BETWEEN '2024-01-01' AND '2025-12-31'
) q
ORDER BY 1;

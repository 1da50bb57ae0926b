-- How many users of drug 21 remain once those with a cancer code or a recent stay are taken out?
-- weight: 2
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM medications WHERE drug_id = 21 AND start_date >= '2024-01-01'
  EXCEPT SELECT patient_id FROM encounters WHERE dx_code LIKE 'C%'
  EXCEPT SELECT patient_id FROM encounters WHERE enc_type = 'IP' AND admit_date >= '2026-07-01') t;

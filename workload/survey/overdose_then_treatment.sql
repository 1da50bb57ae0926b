-- How many people got buprenorphine within two weeks of an emergency overdose visit?
-- weight: 10
SELECT COUNT(DISTINCT m.patient_id) FROM medications m
WHERE m.drug_id = 2054 AND EXISTS (
  SELECT 1 FROM encounters e
  WHERE e.patient_id = m.patient_id AND e.enc_type = 'ED' AND e.dx_group = 500 AND m.start_date - e.admit_date BETWEEN 0 AND 14);

-- Do people with an earlier dementia diagnosis stay longer in hospital?
-- weight: 4
SELECT dementia, COUNT(*) AS stays, AVG(length_of_stay) AS mean_los, VAR_SAMP(length_of_stay) AS var_los FROM (
  SELECT length_of_stay, EXISTS (SELECT 1 FROM encounters d WHERE d.patient_id = e.patient_id AND d.dx_group = 78 AND d.admit_date < e.admit_date) AS dementia
  FROM encounters e WHERE enc_type = 'IP' AND length_of_stay < 1023) t GROUP BY dementia ORDER BY dementia;

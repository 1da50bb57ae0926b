-- How many people without cancer had three or more opioid fills since 2021?
-- weight: 11
SELECT COUNT(*) FROM (
  SELECT patient_id FROM medications WHERE drug_id = 946 AND start_date >= '2021-01-01' GROUP BY patient_id HAVING COUNT(*) >= 3
  EXCEPT
  SELECT patient_id FROM encounters WHERE dx_group BETWEEN 390 AND 399) t;

-- weight: 5
-- How many patients have diagnosis 412 or one of its drugs?
SELECT COUNT(*) AS n FROM (
  SELECT patient_id FROM encounters WHERE dx_group = 412
  UNION
  SELECT patient_id FROM medications WHERE drug_id IN (2567, 3804)) u;

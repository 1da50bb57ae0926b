-- At each hospital, how many people fill a dementia drug without that hospital having coded
-- dementia?
-- weight: 10
SELECT hospital_id, COUNT(*) AS n FROM (
  SELECT hospital_id, patient_id FROM medications WHERE drug_id IN (1201, 2438) EXCEPT SELECT hospital_id, patient_id FROM encounters WHERE dx_group = 78) t GROUP BY hospital_id ORDER BY hospital_id;

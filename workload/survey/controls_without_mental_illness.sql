-- How many registered women born in the 1980s have no mental health code or drug?
-- weight: 11
SELECT COUNT(DISTINCT p.patient_id) AS patient_num_count FROM patients p
WHERE p.sex = 'F' AND p.birth_year BETWEEN 1980 AND 1989
  AND NOT (p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group IN (412, 181, 500) UNION ALL SELECT patient_id FROM medications WHERE drug_id IN (2567, 3804, 433, 1670)));

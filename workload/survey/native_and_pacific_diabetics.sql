-- How many Native and Pacific people have diabetes by code or by drug?
-- weight: 10
SELECT race, COUNT(DISTINCT patient_id) AS n FROM patients
WHERE LOWER(race) IN ('native', 'pacific')
  AND (patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 309) OR patient_id IN (SELECT patient_id FROM medications WHERE drug_id IN (3335, 477)))
GROUP BY race;

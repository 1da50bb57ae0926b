-- How many patients have filled both drug 14 and drug 35, by sex?
-- weight: 3
SELECT p.sex, COUNT(DISTINCT p.patient_id) AS n FROM patients p
WHERE p.patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 14)
  AND p.patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 35)
GROUP BY p.sex ORDER BY p.sex;

-- How many people have had the second statin and never the first?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM medications WHERE drug_id = 2951 AND patient_id <> ALL (SELECT patient_id FROM medications WHERE drug_id = 1714);

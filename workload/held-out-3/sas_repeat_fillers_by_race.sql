-- weight: 4
-- By race, how many patients have two or more fills of drug 2567?
SELECT b.race, COUNT(DISTINCT a.patient_id) AS n_patients
FROM (SELECT patient_id, COUNT(*) AS nfill
FROM medications
WHERE drug_id = 2567
GROUP BY patient_id) AS a INNER JOIN patients AS b ON a.patient_id = b.patient_id
WHERE a.nfill >= 2
GROUP BY b.race ORDER BY b.race NULLS FIRST;

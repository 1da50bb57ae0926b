-- Which other drugs did new users of drug 35 fill in the 90 days before they started?
-- weight: 1
WITH nu AS (SELECT patient_id, MIN(start_date) AS index_date FROM medications WHERE drug_id = 35 GROUP BY patient_id)
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS patients
FROM nu JOIN medications m ON m.patient_id = nu.patient_id AND m.start_date BETWEEN nu.index_date - 90 AND nu.index_date - 1
GROUP BY m.drug_id ORDER BY 2 DESC, 1 LIMIT 20;

-- What are the commonest sequences of the first three cardiovascular drugs?
-- weight: 1
WITH firsts AS (SELECT patient_id, drug_id, MIN(start_date) AS d FROM medications WHERE drug_id IN (861, 2098, 3420, 562, 647) GROUP BY 1, 2),
seq AS (SELECT patient_id, drug_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY d, drug_id) AS n FROM firsts)
SELECT s1.drug_id AS first_drug, s2.drug_id AS second_drug, s3.drug_id AS third_drug, COUNT(*) AS persons
FROM seq s1 LEFT JOIN seq s2 ON s2.patient_id = s1.patient_id AND s2.n = 2 LEFT JOIN seq s3 ON s3.patient_id = s1.patient_id AND s3.n = 3
WHERE s1.n = 1 GROUP BY 1, 2, 3 ORDER BY persons DESC, 1, 2, 3 LIMIT 20;

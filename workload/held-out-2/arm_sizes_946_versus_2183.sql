-- Arm sizes for a comparison of drugs 946 and 2183: users of one, the other, or both since 2018.
-- weight: 4
SELECT SUM(CASE WHEN a = 1 AND b = 0 THEN 1 ELSE 0 END) AS only_946,
       SUM(CASE WHEN a = 0 AND b = 1 THEN 1 ELSE 0 END) AS only_2183,
       SUM(a * b) AS both_drugs
FROM (SELECT patient_id,
             MAX(CASE WHEN drug_id = 946 THEN 1 ELSE 0 END) AS a,
             MAX(CASE WHEN drug_id = 2183 THEN 1 ELSE 0 END) AS b
      FROM medications WHERE drug_id IN (946, 2183) AND start_date >= DATE '2018-01-01'
      GROUP BY patient_id) x;

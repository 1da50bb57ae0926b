-- How many people have used each class of drug since 2022?
-- weight: 13
SELECT CASE WHEN drug_id IN (1714, 2951) THEN 'statin' WHEN drug_id IN (861, 2652) THEN 'ACE or ARB' WHEN drug_id IN (562, 647) THEN 'beta blocker' WHEN drug_id BETWEEN 3500 AND 3510 THEN 'antiplatelet' ELSE 'other' END AS drug_class,
       COUNT(DISTINCT patient_id) AS n
FROM medications WHERE start_date >= '2022-01-01' GROUP BY drug_class ORDER BY n DESC, drug_class;

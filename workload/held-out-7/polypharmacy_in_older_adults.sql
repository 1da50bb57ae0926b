-- Number of different drugs filled in 2025 by patients aged 65 and over.
-- weight: 1
SELECT CASE WHEN n_drugs >= 5 THEN '5+' WHEN n_drugs >= 2 THEN '2-4' ELSE '1' END AS drugs, COUNT(*) AS patients
FROM (
  SELECT m.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs
  FROM medications m JOIN patients p ON p.patient_id = m.patient_id
  WHERE p.birth_year <= 1960 AND m.start_date BETWEEN '2025-01-01' AND '2025-12-31'
  GROUP BY m.patient_id
) x
GROUP BY 1
ORDER BY 1;

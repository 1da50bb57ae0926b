-- How many different drugs did patients aged 65 and over fill in 2025, by sex?
-- weight: 1
WITH d AS (SELECT p.patient_id, p.sex, COUNT(DISTINCT m.drug_id) AS drugs
  FROM patients p LEFT JOIN medications m ON m.patient_id = p.patient_id AND m.start_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
  WHERE p.birth_year <= 1960 AND (p.death_date IS NULL OR p.death_date >= DATE '2025-01-01') GROUP BY p.patient_id, p.sex)
SELECT sex, CASE WHEN drugs = 0 THEN '0' WHEN drugs < 5 THEN '1-4' ELSE '5+' END AS n_drugs, COUNT(*) AS patients
FROM d GROUP BY 1, 2 ORDER BY 1, 2;

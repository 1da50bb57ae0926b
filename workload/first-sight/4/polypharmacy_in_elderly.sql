-- How many different drugs did medicated patients aged 65 and over fill in 2024?
WITH n AS (
  SELECT patient_id, COUNT(DISTINCT drug_id) AS drugs
  FROM medications
  WHERE start_date >= DATE '2024-01-01' AND start_date < DATE '2025-01-01'
    AND patient_id IN (SELECT patient_id FROM patients WHERE birth_year <= 1959)
  GROUP BY patient_id
)
SELECT CASE WHEN drugs >= 5 THEN '5+' WHEN drugs >= 2 THEN '2-4' ELSE '1' END AS drug_count, COUNT(*) AS patients
FROM n
GROUP BY 1
ORDER BY 1;

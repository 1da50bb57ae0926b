-- How many different drugs did treated patients aged 65 or more receive in 2025?
-- weight: 1
SELECT LEAST(n_drugs, 5) AS drugs_capped_at_5, COUNT(*) AS patients
FROM (
    SELECT m.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs
    FROM medications m
    WHERE m.start_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
      AND EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = m.patient_id AND p.birth_year <= 1960)
    GROUP BY m.patient_id
) t
GROUP BY 1
ORDER BY 1;

-- Number of different drugs filled in 2024 by patients aged 65 or over, capped at five.
-- weight: 3
SELECT LEAST(n_drugs, 5) AS drugs, COUNT(*) AS patients
FROM (SELECT m.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs
      FROM medications m
      WHERE m.start_date >= DATE '2024-01-01' AND m.start_date < DATE '2025-01-01'
        AND m.patient_id IN (SELECT patient_id FROM patients WHERE birth_year <= 1959)
      GROUP BY m.patient_id) d
GROUP BY 1 ORDER BY 1;

-- weight: 3
-- How many patients aged 65 or over filled five or more different drugs in 2025?
SELECT COUNT(*) AS n
FROM (SELECT m.patient_id
FROM medications m JOIN patients p ON p.patient_id = m.patient_id
WHERE p.birth_year <= 1960 AND m.start_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY m.patient_id
HAVING COUNT(DISTINCT m.drug_id) >= 5) t;

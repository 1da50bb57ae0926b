-- First-line drug for group 309 by year, among patients diagnosed in the 90 days before their first fill.
-- weight: 3
WITH first_fill AS (
    SELECT patient_id, drug_id, start_date, RANK() OVER (PARTITION BY patient_id ORDER BY start_date) AS rk
    FROM medications WHERE drug_id IN (3335, 477)
)
SELECT EXTRACT(YEAR FROM f.start_date) AS yr, f.drug_id, COUNT(DISTINCT f.patient_id) AS n
FROM first_fill f
WHERE f.rk = 1 AND f.start_date >= DATE '2018-01-01'
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.dx_group = 309
                AND e.admit_date BETWEEN f.start_date - 90 AND f.start_date)
GROUP BY 1, 2 ORDER BY 1, 2;

-- weight: 2
-- Patients whose supply of drug 861 overlapped one of three interacting drugs, by drug and year.
SELECT b.drug_id, EXTRACT(YEAR FROM GREATEST(a.start_date, b.start_date)) AS yr, COUNT(DISTINCT a.patient_id) AS patients
FROM medications a
JOIN medications b ON b.patient_id = a.patient_id
                  AND b.start_date < a.start_date + COALESCE(a.days_supply, 30)
                  AND a.start_date < b.start_date + COALESCE(b.days_supply, 30)
WHERE a.drug_id = 861 AND b.drug_id IN (3335, 1714, 2567) AND a.start_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
GROUP BY 1, 2
ORDER BY 1, 2;

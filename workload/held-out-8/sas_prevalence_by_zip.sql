-- What is the 2025 prevalence of group 2 among patients seen, by ZIP3 (SAS pass-through)?
-- weight: 2
SELECT t1.zip3, COUNT(DISTINCT t1.patient_id) AS DENOM,
       COUNT(DISTINCT CASE WHEN t2.dx_group = 2 THEN t1.patient_id END) AS NUMER
FROM patients t1 INNER JOIN encounters t2 ON (t1.patient_id = t2.patient_id)
WHERE t2.admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31' AND t1.zip3 IS NOT NULL
GROUP BY t1.zip3 HAVING COUNT(DISTINCT t1.patient_id) >= 20 ORDER BY t1.zip3;

-- What were the median and mean ED charges by race in 2024?
-- weight: 5
SELECT p.race, COUNT(*) AS visits,
       ROUND(CAST(PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY CAST(e.charge AS DOUBLE PRECISION)) AS NUMERIC), 0) AS median_charge,
       ROUND(AVG(e.charge), 2) AS mean_charge
FROM encounters AS e
JOIN patients AS p USING (patient_id, hospital_id)
WHERE e.enc_type = 'ED' AND e.charge IS NOT NULL AND e.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY p.race
ORDER BY p.race NULLS LAST;

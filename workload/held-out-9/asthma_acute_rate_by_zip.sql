-- Which ZIP areas with at least 100 patients have the highest rate of acute asthma care since 2024?
-- weight: 1
SELECT p.zip3, COUNT(DISTINCT p.patient_id) AS population, COUNT(DISTINCT e.patient_id) AS cases,
       ROUND(1000.0 * COUNT(DISTINCT e.patient_id) / COUNT(DISTINCT p.patient_id), 1) AS per_1000
FROM patients p
LEFT JOIN encounters e ON e.patient_id = p.patient_id AND e.dx_group = 5 AND e.enc_type IN ('ED', 'IP') AND e.admit_date >= DATE '2024-01-01'
WHERE p.zip3 IS NOT NULL
GROUP BY p.zip3 HAVING COUNT(DISTINCT p.patient_id) >= 100
ORDER BY per_1000 DESC, p.zip3 LIMIT 25;

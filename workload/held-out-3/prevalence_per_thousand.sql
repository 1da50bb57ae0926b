-- weight: 3
-- How many of every 1,000 patients seen at each hospital in 2025 had diagnosis 98?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS n_patients, ROUND(1000.0 * COUNT(DISTINCT CASE WHEN dx_group = 98 THEN patient_id END) / COUNT(DISTINCT patient_id), 1) AS per_1000
FROM encounters
WHERE admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;

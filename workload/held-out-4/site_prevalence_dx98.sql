-- weight: 3
-- How many patients per 1,000 seen in 2024 had diagnosis 98, by hospital?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS seen,
       ROUND(1000.0 * COUNT(DISTINCT CASE WHEN dx_group = 98 THEN patient_id END) / COUNT(DISTINCT patient_id), 1) AS per_1000
FROM encounters WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' GROUP BY 1 ORDER BY 1;

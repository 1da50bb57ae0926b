-- For people with high charges, how much is due to their single dearest visit?
-- weight: 3
SELECT COUNT(*) AS people, ROUND(AVG(top / total), 3) AS mean_share FROM (SELECT MAX(charge) AS top, SUM(charge) AS total FROM encounters WHERE admit_date >= '2023-01-01' GROUP BY patient_id) t WHERE total > 50000;

-- weight: 2
-- What are the mean and median stay at each hospital since 2023?
SELECT hospital_id, COUNT(*) AS stays, ROUND(AVG(length_of_stay), 2) AS mean_days,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_days
FROM encounters WHERE enc_type = 'IP' AND length_of_stay < 365 AND admit_date >= DATE '2023-01-01' GROUP BY 1 ORDER BY 1;

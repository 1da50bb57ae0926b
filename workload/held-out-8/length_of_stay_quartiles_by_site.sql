-- What are the mean, median and quartiles of inpatient length of stay by hospital since 2024?
-- weight: 2
SELECT hospital_id, COUNT(*) AS stays, ROUND(AVG(length_of_stay), 2) AS mean_los,
       PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY length_of_stay) AS q1,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los,
       PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY length_of_stay) AS q3
FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2024-01-01'
GROUP BY hospital_id ORDER BY hospital_id;

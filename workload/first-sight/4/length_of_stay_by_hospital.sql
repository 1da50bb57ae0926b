-- What are the mean, median and 90th percentile inpatient stay at each hospital since 2022?
SELECT hospital_id, COUNT(*) AS stays, ROUND(AVG(length_of_stay), 2) AS mean_los,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los,
       PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY length_of_stay) AS p90_los
FROM encounters
WHERE enc_type = 'IP' AND length_of_stay <= 365 AND admit_date BETWEEN '2022-01-01' AND '2025-12-31'
GROUP BY hospital_id
ORDER BY hospital_id;

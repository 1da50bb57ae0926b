-- What were the mean, median and 90th percentile length of stay at each hospital in 2026?
-- weight: 1
SELECT hospital_id, COUNT(*) AS stays, ROUND(AVG(length_of_stay), 2) AS mean_los,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los,
       PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY length_of_stay) AS p90_los
FROM encounters WHERE enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date) = 2026
GROUP BY hospital_id ORDER BY hospital_id;

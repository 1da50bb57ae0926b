-- What are the median and quartiles of stay for pneumonia at each hospital?
-- weight: 4
SELECT hospital_id, COUNT(*) AS n,
       PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY length_of_stay) AS q1,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS med,
       PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY length_of_stay) AS q3
FROM encounters WHERE enc_type = 'IP' AND dx_group = 88 GROUP BY hospital_id ORDER BY hospital_id;

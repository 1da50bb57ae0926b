-- How do median and 90th-percentile stays for pneumonia (group 4) compare across hospitals?
-- weight: 2
SELECT hospital_id, COUNT(*) AS stays,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los,
       PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY length_of_stay) AS p90_los
FROM encounters
WHERE enc_type = 'IP' AND dx_group = 4 AND length_of_stay IS NOT NULL
GROUP BY hospital_id
HAVING COUNT(*) >= 11
ORDER BY hospital_id;

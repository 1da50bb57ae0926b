-- Median and interquartile range of inpatient stay by hospital since 2023.
-- weight: 2
SELECT hospital_id, COUNT(*) AS stays,
       percentile_cont(0.25) WITHIN GROUP (ORDER BY length_of_stay) AS q1,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median_los,
       percentile_cont(0.75) WITHIN GROUP (ORDER BY length_of_stay) AS q3
FROM encounters
WHERE enc_type = 'IP' AND admit_date >= DATE '2023-01-01' AND length_of_stay IS NOT NULL
GROUP BY hospital_id
ORDER BY hospital_id;

-- Quartiles of inpatient length of stay for five conditions since 2022.
-- weight: 3
SELECT dx_group, COUNT(*) AS stays,
       PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY length_of_stay) AS q1,
       PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY length_of_stay) AS median,
       PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY length_of_stay) AS q3
FROM encounters
WHERE enc_type = 'IP' AND dx_group IN (98, 309, 520, 201, 412) AND admit_date >= DATE '2022-01-01' AND length_of_stay IS NOT NULL
GROUP BY dx_group ORDER BY dx_group;

-- What is each hospital's observed-to-expected length of stay, adjusted for diagnosis?
-- weight: 1
WITH ip AS (SELECT hospital_id, dx_group, length_of_stay FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2024-01-01'),
norm AS (SELECT dx_group, AVG(length_of_stay) AS expected FROM ip GROUP BY dx_group)
SELECT hospital_id, COUNT(*) AS stays, ROUND(SUM(length_of_stay) / SUM(expected), 3) AS oe_ratio
FROM ip JOIN norm USING (dx_group) GROUP BY hospital_id ORDER BY hospital_id;

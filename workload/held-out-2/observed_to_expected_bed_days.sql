-- Observed against expected bed days by site in 2024, expecting the network mean for each diagnosis group.
-- weight: 1
WITH ip AS (
    SELECT hospital_id, dx_group, length_of_stay FROM encounters
    WHERE enc_type = 'IP' AND length_of_stay <= 365 AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
), norm AS (SELECT dx_group, AVG(length_of_stay) AS expected FROM ip GROUP BY dx_group)
SELECT hospital_id, SUM(length_of_stay) AS observed, ROUND(SUM(length_of_stay) / NULLIF(SUM(expected), 0), 3) AS ratio
FROM ip JOIN norm USING (dx_group)
GROUP BY hospital_id ORDER BY hospital_id;

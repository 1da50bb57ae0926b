-- Which diagnoses together make up the first half of all bed days?
-- weight: 3
WITH d AS (SELECT dx_group, SUM(length_of_stay) AS days FROM encounters WHERE enc_type = 'IP' AND length_of_stay < 1000 GROUP BY dx_group),
c AS (SELECT *, SUM(days) OVER (ORDER BY days DESC, dx_group) * 1.0 / SUM(days) OVER () AS cum FROM d)
SELECT dx_group, days, ROUND(cum, 3) AS cumulative_share FROM c WHERE cum <= 0.5 ORDER BY days DESC, dx_group;

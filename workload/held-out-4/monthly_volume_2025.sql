-- weight: 3
-- How many visits of each type were there each month of 2025?
SELECT date_trunc('month', admit_date)::date AS month_start, enc_type, COUNT(*) AS visits FROM encounters
WHERE admit_date BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY 1, 2 ORDER BY 1, 2;

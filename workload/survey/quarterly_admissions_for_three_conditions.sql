-- How many admissions were there each quarter for infarction, stroke and heart failure?
-- weight: 4
SELECT DATE_TRUNC('quarter', admit_date)::date AS qtr, SUM((dx_group = 299)::int) AS mi, SUM((dx_group = 510)::int) AS stroke, SUM((dx_group = 304)::int) AS hf FROM encounters
WHERE enc_type = 'IP' AND admit_date BETWEEN '2019-01-01' AND '2025-12-31' GROUP BY qtr ORDER BY qtr;

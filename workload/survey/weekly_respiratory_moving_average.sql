-- Weekly respiratory visits in 2025, with a four-week moving average.
-- weight: 3
WITH w AS (SELECT DATE_TRUNC('week', admit_date)::date AS wk, COUNT(*) AS n FROM encounters WHERE dx_group IN (88, 196, 201) AND admit_date BETWEEN '2025-01-06' AND '2025-12-28' GROUP BY 1)
SELECT wk, n, AVG(n) OVER (ORDER BY wk ROWS BETWEEN 3 PRECEDING AND CURRENT ROW) AS smooth FROM w ORDER BY wk;

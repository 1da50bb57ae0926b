-- What were the weekly count and four-week average of acute respiratory visits in the 2025-26 season?
-- weight: 1
WITH weekly AS (
    SELECT CAST(DATE_TRUNC('week', admit_date) AS DATE) AS week_start, COUNT(*) AS visits
    FROM encounters
    WHERE dx_group IN (4, 6, 8) AND enc_type IN ('ED', 'IP')
      AND admit_date BETWEEN DATE '2025-09-01' AND DATE '2026-05-31'
    GROUP BY 1
)
SELECT week_start, visits,
       ROUND(AVG(visits) OVER (ORDER BY week_start ROWS BETWEEN 3 PRECEDING AND CURRENT ROW), 2) AS moving_average
FROM weekly
ORDER BY week_start;

-- Weekly emergency visits for J codes in 2024 and 2025, with a four-week moving mean.
-- weight: 2
SELECT week_start, n, ROUND(AVG(n) OVER (ORDER BY week_start ROWS BETWEEN 3 PRECEDING AND CURRENT ROW), 2) AS moving_mean
FROM (SELECT CAST(DATE_TRUNC('week', admit_date) AS DATE) AS week_start, COUNT(*) AS n FROM encounters
      WHERE enc_type = 'ED' AND dx_code LIKE 'J%' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2025-12-28' GROUP BY 1) w
ORDER BY week_start;

-- What share of emergency visits were respiratory in each week of the 2025 to 2026 season?
-- weight: 1
SELECT CAST(DATE_TRUNC('week', admit_date) AS DATE) AS week, COUNT(*) AS ed_visits,
       ROUND(100.0 * SUM(CASE WHEN dx_group IN (5, 7, 15, 16) THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct_respiratory
FROM encounters
WHERE enc_type = 'ED' AND admit_date >= DATE '2025-09-29' AND admit_date < DATE '2026-05-18'
GROUP BY 1 ORDER BY 1;

-- What share of emergency visits each month since 2025 had a J code?
-- weight: 2
SELECT CAST(DATE_TRUNC('month', admit_date) AS DATE) AS visit_month, COUNT(*) AS ed_visits,
       COUNT(*) FILTER (WHERE dx_code LIKE 'J%') AS respiratory,
       ROUND(100.0 * COUNT(*) FILTER (WHERE dx_code LIKE 'J%') / COUNT(*), 1) AS pct
FROM encounters WHERE enc_type = 'ED' AND admit_date >= DATE '2025-01-01' GROUP BY 1 ORDER BY 1;

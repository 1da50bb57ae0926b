-- What share of 2025's visits was of each type?
-- weight: 5
SELECT enc_type, COUNT(*) AS n, ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 2) AS pct
FROM encounters WHERE admit_date >= '2025-01-01' AND admit_date < '2026-01-01' GROUP BY enc_type ORDER BY enc_type;

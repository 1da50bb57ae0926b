-- Which days-supply values are used, and how often?
-- weight: 1
SELECT COALESCE(days_supply, -1) AS days_supply, COUNT(*) AS n, ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 1) AS pct
FROM medications GROUP BY 1 ORDER BY 1;

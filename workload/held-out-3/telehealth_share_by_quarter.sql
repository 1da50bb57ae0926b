-- weight: 2
-- What share of outpatient visits was by telehealth in each quarter since 2019?
SELECT date_trunc('quarter', admit_date)::date AS qtr, COUNT(*) AS visits, ROUND(100.0 * SUM(CASE WHEN enc_type = 'TH' THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date BETWEEN DATE '2019-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;

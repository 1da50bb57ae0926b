-- What share of outpatient visits was by telehealth each month of 2019-2022?
SELECT DATE_TRUNC('month', admit_date)::date AS visit_month, COUNT(*) AS visits,
       ROUND(100.0 * SUM(CASE WHEN enc_type = 'TH' THEN 1 ELSE 0 END) / COUNT(*), 1) AS telehealth_pct
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date >= '2019-01-01' AND admit_date < '2023-01-01'
GROUP BY 1
ORDER BY 1;

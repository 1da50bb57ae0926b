-- How has telehealth's share of outpatient visits changed by quarter?
-- weight: 2
SELECT CAST(EXTRACT(YEAR FROM admit_date) AS INTEGER) AS yr,
       CAST(EXTRACT(QUARTER FROM admit_date) AS INTEGER) AS qtr,
       COUNT(*) AS outpatient_visits,
       COUNT(*) FILTER (WHERE enc_type = 'TH') AS telehealth_visits,
       ROUND(100.0 * COUNT(*) FILTER (WHERE enc_type = 'TH') / COUNT(*), 1) AS telehealth_pct
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date >= DATE '2019-01-01'
GROUP BY 1, 2
ORDER BY 1, 2;

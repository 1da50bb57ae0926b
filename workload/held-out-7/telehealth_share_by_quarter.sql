-- Telehealth's share of outpatient visits by quarter since 2019.
-- weight: 2
SELECT EXTRACT(YEAR FROM admit_date) AS yr, EXTRACT(QUARTER FROM admit_date) AS qtr,
       COUNT(*) AS outpatient_visits,
       ROUND(100 * AVG(CASE WHEN enc_type = 'TH' THEN 1.0 ELSE 0.0 END), 1) AS telehealth_pct
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date >= DATE '2019-01-01'
GROUP BY 1, 2
ORDER BY 1, 2;

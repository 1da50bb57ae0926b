-- What share of outpatient visits was by telehealth in each year since 2019?
-- weight: 5
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS outpatient_visits,
       ROUND(100.0 * SUM(CASE WHEN enc_type = 'TH' THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct_telehealth
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date BETWEEN '2019-01-01' AND '2025-12-31'
GROUP BY yr
ORDER BY yr;

-- Telehealth as a share of outpatient visits, by month from 2019 to 2022.
-- weight: 2
SELECT CAST(DATE_TRUNC('month', admit_date) AS DATE) AS month_start, COUNT(*) AS visits,
       ROUND(AVG(CASE WHEN enc_type = 'TH' THEN 100.0 ELSE 0 END), 1) AS pct_telehealth
FROM encounters
WHERE enc_type IN ('AV', 'TH') AND admit_date >= DATE '2019-01-01' AND admit_date < DATE '2023-01-01'
GROUP BY 1 ORDER BY 1;

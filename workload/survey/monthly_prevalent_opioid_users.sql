-- Interrupted time series: people with opioid supply on hand in each month of 2018 to 2021.
-- weight: 1
WITH months AS (SELECT CAST(m AS DATE) AS m FROM generate_series(DATE '2018-01-01', DATE '2021-12-01', INTERVAL '1 month') AS g (m))
SELECT months.m, CASE WHEN months.m >= '2020-04-01' THEN 1 ELSE 0 END AS post, COUNT(DISTINCT rx.patient_id) AS users
FROM months LEFT JOIN medications rx ON rx.drug_id = 946 AND rx.start_date < months.m + INTERVAL '1 month' AND rx.start_date + COALESCE(rx.days_supply, 30) > months.m GROUP BY months.m ORDER BY months.m;

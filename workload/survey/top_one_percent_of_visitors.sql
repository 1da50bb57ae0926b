-- What share of visits is made by the busiest one per cent of people?
-- weight: 3
WITH c AS (SELECT patient_id, COUNT(*) AS n, PERCENT_RANK() OVER (ORDER BY COUNT(*)) AS pr FROM encounters WHERE admit_date >= '2023-01-01' GROUP BY patient_id)
SELECT COUNT(*) FILTER (WHERE pr >= 0.99) AS people, ROUND(100.0 * SUM(n) FILTER (WHERE pr >= 0.99) / SUM(n), 1) AS pct_of_visits FROM c;

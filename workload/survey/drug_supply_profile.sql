-- For the fifteen most filled drugs, what supply is usual?
-- weight: 3
SELECT drug_id AS stratum_1, COUNT(*) AS count_value, MIN(days_supply) AS min_value, MAX(days_supply) AS max_value, AVG(1.0 * days_supply) AS avg_value, STDDEV(days_supply) AS stdev_value
FROM medications GROUP BY drug_id ORDER BY count_value DESC, drug_id LIMIT 15;

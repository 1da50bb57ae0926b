-- How many patients have one, two, three or more of ten chronic conditions since 2024?
-- weight: 1
SELECT conditions, COUNT(*) AS patients, ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 1) AS pct
FROM (SELECT patient_id, COUNT(DISTINCT dx_group) AS conditions FROM encounters
      WHERE dx_group IN (1, 2, 3, 4, 5, 7, 8, 9, 12, 13) AND admit_date >= DATE '2024-01-01' GROUP BY patient_id) c
GROUP BY conditions ORDER BY conditions;

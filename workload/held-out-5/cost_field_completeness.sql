-- weight: 5
-- Which hospitals record charges, providers and stays well enough to join a cost study?
SELECT hospital_id, COUNT(*) AS n,
       ROUND(CAST(100.0 * COUNT(charge) / COUNT(*) AS NUMERIC(24, 10)), 1) AS pct_charge,
       ROUND(CAST(100.0 * COUNT(provider_id) / COUNT(*) AS NUMERIC(24, 10)), 1) AS pct_provider,
       ROUND(CAST(100.0 * COUNT(length_of_stay) / COUNT(*) AS NUMERIC(24, 10)), 1) AS pct_los
FROM encounters
WHERE admit_date >= DATE '2023-01-01'
GROUP BY hospital_id
ORDER BY hospital_id;

-- What became in 2024 of the patients in each 2023 cost tier?
-- weight: 1
WITH annual AS (
    SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, COALESCE(SUM(charge), 0) AS cost
    FROM encounters
    WHERE admit_date BETWEEN DATE '2023-01-01' AND DATE '2024-12-31'
      AND patient_id NOT IN (0, -1, 999999999)
    GROUP BY 1, 2
), ranked AS (
    SELECT *, PERCENT_RANK() OVER (PARTITION BY yr ORDER BY cost) AS pr FROM annual
), tiers AS (
    SELECT patient_id, yr, cost,
           CASE WHEN pr >= 0.95 THEN '1 top 5' WHEN pr >= 0.75 THEN '2 next 20' ELSE '3 rest' END AS tier
    FROM ranked
), deaths AS (
    SELECT DISTINCT patient_id FROM patients WHERE death_date <= DATE '2024-12-31'
)
SELECT a.tier AS tier_2023,
       CASE WHEN d.patient_id IS NOT NULL THEN '5 died' ELSE COALESCE(b.tier, '4 not seen') END AS status_2024,
       COUNT(*) AS patients, ROUND(AVG(a.cost), 0) AS mean_cost_2023, ROUND(AVG(COALESCE(b.cost, 0)), 0) AS mean_cost_2024
FROM tiers a
LEFT JOIN tiers b ON b.patient_id = a.patient_id AND b.yr = 2024
LEFT JOIN deaths d ON d.patient_id = a.patient_id
WHERE a.yr = 2023
GROUP BY 1, 2
ORDER BY 1, 2;

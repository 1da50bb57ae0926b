-- How do people move between cost tiers from 2023 to 2024?
-- weight: 3
WITH y AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, CASE WHEN SUM(charge) >= 50000 THEN 'high' WHEN SUM(charge) >= 5000 THEN 'middle' ELSE 'low' END AS tier FROM encounters GROUP BY 1, 2)
SELECT a.tier AS tier_2023, COALESCE(b.tier, 'not seen') AS tier_2024, COUNT(*) AS n FROM y a LEFT JOIN y b ON b.patient_id = a.patient_id AND b.yr = 2024 WHERE a.yr = 2023 GROUP BY 1, 2 ORDER BY 1, 2;

-- How often is a refill of five common drugs more than 30 days late?
-- weight: 2
WITH f AS (
    SELECT drug_id, start_date, days_supply,
           LEAD(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) AS next_fill
    FROM (SELECT patient_id, drug_id, start_date, MAX(COALESCE(days_supply, 30)) AS days_supply
          FROM medications WHERE drug_id IN (861, 3335, 93, 2098, 1714)
          GROUP BY patient_id, drug_id, start_date) d
)
SELECT drug_id, COUNT(*) AS refills,
       SUM(CASE WHEN next_fill - start_date - days_supply > 30 THEN 1 ELSE 0 END) AS late_refills,
       ROUND(AVG(GREATEST(next_fill - start_date - days_supply, 0)), 1) AS mean_gap_days
FROM f
WHERE next_fill IS NOT NULL
GROUP BY drug_id
ORDER BY drug_id;

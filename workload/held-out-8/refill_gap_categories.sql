-- How often is a fill of drug 7 followed by a timely refill, a late one or none?
-- weight: 1
WITH f AS (SELECT start_date, days_supply,
    LEAD(start_date) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS next_fill
  FROM medications WHERE drug_id = 7 AND days_supply IS NOT NULL)
SELECT days_supply, CASE WHEN next_fill IS NULL THEN 'none' WHEN next_fill - start_date <= days_supply + 30 THEN 'timely' ELSE 'late' END AS refill, COUNT(*) AS fills
FROM f WHERE start_date < DATE '2026-01-01' GROUP BY 1, 2 ORDER BY 1, 2;

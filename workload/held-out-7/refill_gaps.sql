-- Gaps between the end of one fill of drug 7 and the next, by the days supplied.
-- weight: 1
WITH fills AS (
  SELECT patient_id, start_date, MAX(days_supply) AS days_supply
  FROM medications WHERE drug_id = 7 AND days_supply IS NOT NULL
  GROUP BY patient_id, start_date
), gaps AS (
  SELECT days_supply, start_date,
         LEAD(start_date) OVER (PARTITION BY patient_id ORDER BY start_date) - start_date - days_supply AS gap
  FROM fills
)
SELECT days_supply, COUNT(*) AS fills,
       COUNT(*) FILTER (WHERE gap <= 30) AS refilled_on_time,
       COUNT(*) FILTER (WHERE gap > 30) AS restarted_later,
       COUNT(*) FILTER (WHERE gap IS NULL) AS never_refilled
FROM gaps
WHERE start_date < DATE '2026-07-01'
GROUP BY days_supply
ORDER BY days_supply;

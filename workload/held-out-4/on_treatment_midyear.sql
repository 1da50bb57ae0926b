-- weight: 4
-- How many patients had a study drug on hand on 30 June 2025?
SELECT COUNT(DISTINCT patient_id) AS n FROM medications
WHERE drug_id IN (861, 2098, 3335, 477, 1714, 2951) AND start_date <= DATE '2025-06-30'
  AND start_date + COALESCE(days_supply, 30) > DATE '2025-06-30';

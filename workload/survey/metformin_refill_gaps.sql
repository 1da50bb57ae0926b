-- How many metformin users had a gap of over 60 days between fills?
-- weight: 3
SELECT COUNT(DISTINCT patient_id) AS users, COUNT(DISTINCT CASE WHEN start_date - prev_end > 60 THEN patient_id END) AS with_gap
FROM (SELECT patient_id, start_date, LAG(start_date + COALESCE(days_supply, 30)) OVER (PARTITION BY patient_id ORDER BY start_date, COALESCE(days_supply, 30)) AS prev_end
      FROM medications WHERE drug_id = 3335) g;

-- How many patients filled drug 28 at least three times in 2025, for 180 days or more in all?
-- weight: 2
SELECT COUNT(*) AS chronic_users FROM (
  SELECT patient_id FROM medications WHERE drug_id = 28 AND EXTRACT(YEAR FROM start_date) = 2025
  GROUP BY patient_id HAVING COUNT(*) >= 3 AND SUM(days_supply) >= 180) u;

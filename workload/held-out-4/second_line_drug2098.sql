-- weight: 3
-- How many patients began drug 2098 after drug 861, and how many within a year?
WITH f AS (
  SELECT patient_id, MIN(start_date) FILTER (WHERE drug_id = 861) AS a, MIN(start_date) FILTER (WHERE drug_id = 2098) AS b
  FROM medications GROUP BY patient_id)
SELECT COUNT(*) AS escalated, COUNT(*) FILTER (WHERE b - a <= 365) AS within_year FROM f WHERE b > a;
